# Tasks carried a sink's password in the clear

**Found by** an independent trial of the documented limits, as a lead.

**How it showed.** The password was in each serialized task, and Spark's traffic is not encrypted by default.

**Cause.** `WriteTask` held the whole configuration.

**Fix.** The password is encrypted under the store's secret. To encrypt all of Spark's traffic would slow each shuffle, and would not reach a user's own Spark.

**Test.** `SinkContract.largeChangesAreWrittenByTasksAndCountOnceIfThoseRunTwice`, whose runner searches each task's bytes.

**Cost.** Each task with a password opens the store.
