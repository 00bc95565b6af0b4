# A frozen target stopped all runs on a cluster

**Found by** an independent trial of the sinks.

**How it showed.** A run of one record took 223 s.

**Cause.** Speculative copies of the stuck writers took the cores that are kept for runs.

**Fix.** A writer that has used under 20 ms of a core in 8 s is handed back to the leader, whose threads hold up nobody. See [the design](../sinks-that-wait.md).

**Test.** `SinksTest.aFrozenTargetLetsGoOfTheWorkersAndItsStepStillCounts`, and the script of this name in `qa/defects`.

**Cost.** A run can still wait for 8 s.
