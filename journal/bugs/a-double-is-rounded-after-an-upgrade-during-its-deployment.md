# A double was still rounded if the upgrade came during its deployment

**Found by** an independent trial of the operator's tools.

**How it showed.** `c24ba823` deployed a job that widens a `float`, and was upgraded before the cutover. Batches that this release then accepted kept only the float.

**Cause.** The schema that keeps the double was chosen by `deploy` alone.

**Fix.** A batch that finds a schema which would round for the deployed job first saves one that does not.

**Test.** `SchemaChangesTest.aDoubleIsKeptThoughAnEarlierReleaseDeployedItsJob`.

**Cost.** None.
