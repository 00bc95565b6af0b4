# The launcher served a half-restored store

**Found by** an independent trial of the fixes to `restore`.

**How it showed.** The servers waited for a repeated restore, which was killed after its last batch. They started. Each further repeat did nothing and exited with 0, so one source was gone and another had lost its position.

**Cause.** The launcher compared batches and deployments, but a replay takes positions, connectors, retention and saved answers after those. [The fix before](a-repeated-restore-drops-the-clusters-first-batch.md) had made the takeover final.

**Fix.** A catch-up leaves `catching-up-ID` before it changes the logs. Its last step deletes that, and the markers of earlier tries. The launcher waits while there is one. Comparing more things lost: the list would lag behind what a restore does.

**Test.** `TakeoverTest.theLauncherWaitsForAReplayThatWasKilledAfterItsLastBatch`.

**Cost.** After a catch-up has failed half-way, the servers wait for a repeat or for `--no-catch-up`.
