# A scratch disk that is full for a moment fails a sound deployment

**Found by** an independent trial of the journal's leads.

**How it showed.** `define` wrote a model on a worker without room. The deployment failed for good.

**Cause.** Any exception of `define` was `BAD_USAGE`, which ended a deployment.

**Fix.** A noted fault makes the load `UNAVAILABLE`. So does any failure on a worker to load what the driver has loaded, except the guard's refusal. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aDefineThatMeetsAFullDiskDoesNotEndItsDeployment` and `aWorkerThatCannotLoadTheDriversJobIsUnavailable`.
