# A second `define` that failed ended a deployment

**Found by** a reading of the code, and then a test.

**How it showed.** A job is defined once more for its costly calls. If that failed on one machine, the deployment failed for good.

**Cause.** Only an executor's first load took such a failure for the machine's.

**Fix.** Both now do.

**Test.** `SpoiledCostlyMapTest.aDefineThatFailsOnlyForTheCallsIsNoVerdictOnTheJob`.
