# A server on YARN started without its second executor

**Found by** `YarnIT`, on an overloaded machine.

**How it showed.** A new server had one preferred worker of two. The second container's JVM had started 5 s after the first's.

**Cause.** The next executor gets as long as the first one took, and at least 3 s. On YARN most of that start is over before the wait begins.

**Fix.** On a shared cluster the next executor always gets the longest gap, 10 s.

**Test.** `StartupWaitTest.aSharedClustersNextContainerIsWaitedForThoughTheFirstSeemedQuick`.

**Cost.** If such a cluster grants fewer executors than are kept, a new leader starts up to 7 s later.
