# Resets of a worker's link quarantined a sound record

**Found by** an independent trial of the platforms.

**How it showed.** The network reset the leader's links every 5 s while one record took 8 s. No process died, and the record was quarantined for its deaths.

**Cause.** `WorkerPool.isAlive` took a closed link for a death.

**Fix.** Only a child's link stands for its life, so only a child's deaths are counted. When a task has lost two other workers, the leader [hands the run to Spark](../handover.md).

**Test.** `WorkerWorkflowTest.aTaskWhoseLinksBreakGivesUpAfterTwoWorkersAndBlamesNoRecord`, `HandoverTest`.
