# A discarded job stayed in memory

**Found by** the author of the fix that loads a job afresh, as a lead.

**How it showed.** Each failure left a copy of a job that had a thread of its own, a shutdown hook, a JDBC driver or an MBean.

**Cause.** The JVM refers to each of those, and only thread pools and timers were ended.

**Fix.** `JobPools` interrupts the threads of a discarded load, ends one that catches that, and takes back the registrations. Copies that were only inspected are discarded too.

**Test.** `SharedJvmTest.aDiscardedLoadLeavesTheHeap` and `thePoolsOfDiscardedLoadsEnd`.

**Cost.** The shutdown hooks of a discarded load never run, since they might remove what its successor uses.
