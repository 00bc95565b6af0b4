# A job that was loaded afresh could not get its port or its lock

**Found by** the author of the fix that loads a job afresh, as a lead.

**How it showed.** After one poison record, every later record failed with "Address already in use" or an overlapping lock, until the process ended.

**Cause.** The discarded classes still held the socket, the lock or the name of an MBean.

**Fix.** The calls that take these are noted (`HoldingNotes`). A load that asks for one takes it from a tainted load, or from another load of the same job, which is then discarded (`ExclusiveResources`). No result of a discarded load counts.

**Test.** `SharedJvmTest.eachLoadOfAJobGetsWhatOnlyOneCanHold`, and the script.

**Cost.** Tasks that ran in the load that lost the resource are repeated. Not measured.
