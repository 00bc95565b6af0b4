# The test kit gives one costly map the answers of another

**Found by** an independent trial of platforms and the test kit.

**How it showed.** `JobDriver` filled a French table with German answers, for a job that `deploy` refuses.

**Cause.** Only `Deployer` checked the labels.

**Fix.** Both call `CostlyVersions.checkLabels`.

**Test.** `GuardedJobTest.costlyMapsNeedLabelsOfTheirOwn`.

**Cost.** A test of a map without a label now fails.
