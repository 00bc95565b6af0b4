# The probe for `PATH` ran the job's comparator

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A comparator that numbers the words which it meets got the word `PATH`, and that reached the rows.

**Cause.** [To tell a copy of the variables](a-variable-that-a-record-picks-from-a-copy-of-all-mixes-rows.md), the engine asked any map of the JDK's for `PATH`.

**Fix.** It looks behind views, and asks no map that would run the job's code. In one with the job's comparator, the name of any variable that is set counts.

**Test.** `RedeployTest.theSearchForSuchACopyCallsNoComparatorOfTheJobs`, and the script.

**Cost.** For a copy with the job's own comparator, a variable that is set only later depends on the job's literals again.
