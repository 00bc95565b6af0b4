# A frozen target held up deployments and other sinks

**Found by** an independent trial of the sinks.

**How it showed.** After 400 s a deployment was not live, and another sink had no version.

**Cause.** The stage kept the only turn for background work through ten attempts of two minutes.

**Fix.** A writer that has used under 20 ms of a core in 8 s is handed back to the leader, whose threads hold up nobody. See [the design](../sinks-that-wait.md).

**Test.** `SinksTest.aFrozenTargetLetsGoOfTheWorkersAndItsStepStillCounts`, and the script of this name in `qa/defects`.

**Cost.** Such a task's rows are sent again.
