# No run reached Spark if the executors held the workers

**Found by** `CancelledStageIT`, after [runs got an explicit place](../where-runs-go.md). It was never released.

**How it showed.** A server with `--spark` and no ingest processes made every run on the pairs, whatever its size or `runBytes`. The test saw no Spark stage to cancel.

**Cause.** Such a server has two `ClusterRunner`s: one for ingest processes, which is empty, around one for the executors. The outer one did not pass on `mostBytes`, `large`, `growTo` and `backgroundInPlace`, whose defaults say "here".

**Fix.** Without pairs it asks the runner within. Our first guess was that the test's run had become small enough for the pairs, but `runBytes=1` changed nothing.

**Test.** `CancelledStageIT`, which now sets `runBytes=1`, so that its run must go to Spark.
