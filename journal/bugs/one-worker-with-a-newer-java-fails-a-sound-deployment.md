# One worker with a newer Java fails a sound deployment

**Found by** an independent trial of platforms.

**How it showed.** The worker rightly refused a task of the build, and the deployment was never tried again.

**Cause.** `JobName` threw `BAD_USAGE`, which ended a deployment.

**Fix.** It throws `UNAVAILABLE`, so the task and the build are tried again. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aWorkerWithAnotherJavaIsUnavailable` and `aWrongSettingOfTheProcessDoesNotEndADeployment`.
