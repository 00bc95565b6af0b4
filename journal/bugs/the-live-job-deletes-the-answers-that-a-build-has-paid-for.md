# The live job deleted the answers that a build had paid for

**Found by** an independent trial of changing a job.

**How it showed.** After 70 versions of the live job, the next build paid again for all 450 answers of a cancelled one.

**Cause.** The live job had the same function. So it imported the answers, deleted their folder, found them unused, and swept them.

**Fix.** The live job imports only what its own failed runs left. A build still imports whatever the same function gave.

**Test.** `CostlyVersionsTest.theLiveJobLeavesTheAnswersOfAFailedDeploymentToTheNext`.

**Cost.** If the live job later meets a value that only the failed build had asked about, it asks once more.
