# A large export stayed on the resident workers

**Found by** a tester, who compared the callers of `Runner.shards` before and after [runs got an explicit place](../where-runs-go.md). It was never released, and no answer was wrong.

**How it showed.** Only in a test: a scan of a version had one task for each pair, whatever its size. On a shared cluster that can be two tasks, where the export had all of Spark's cores before.

**Cause.** The number of shards used to say where work goes. Now a caller must ask `placeFor`, and `VersionScan` did not.

**Fix.** It asks. The other callers either ask, or already hold a view of all machines, or are meant for the pairs.

**Test.** `ParallelismTest.onlyALargeScanAsForAnExportGoesToAllWorkers`.
