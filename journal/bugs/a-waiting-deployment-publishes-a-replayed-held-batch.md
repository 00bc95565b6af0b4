# A waiting deployment publishes a replayed held batch

**Found by** an independent trial of the operator's tools.

**How it showed.** The first run after a replay published a held batch with a waiting deployment.

**Cause.** The cutover went past the precedent, and was judged against the backup's tables.

**Fix.** The live job repeats the precedent before any build. If it cannot, the cutover ends at the precedent.

**Test.** `ReplayDecisionsTest.aWaitingDeploymentDoesNotPublishAHeldBatch`.

**Cost.** One more run.
