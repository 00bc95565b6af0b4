# A cancellation spoils a costly map

**Found by** an independent trial of Spark and HDFS.

**How it showed.** A `cancel` interrupted a call, which closed the model's static channel. The next run saved "none" for every value.

**Cause.** `CallBatcher.close` interrupted the calls under way, and tainted nothing. Nor did a call that ended in an `Error`, or in an exception that is not retried.

**Fix.** All three taint the job's classes. An answer that comes from tainted classes is dropped, and those from before the failure are still saved.

**Test.** `SpoiledCostlyMapTest`.

**Cost.** After an `Error`, or a failure under `attempts(1)`, calls that ran beside it are paid for again.
