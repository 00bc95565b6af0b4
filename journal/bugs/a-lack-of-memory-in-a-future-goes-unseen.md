# A lack of memory in a future went unseen

**Found by** an independent trial, and by reading for costly maps.

**How it showed.** A map parsed in a future, and threw its own exception if that failed. A sound record was quarantined on a resident worker. A costly function's fallback for the error was saved as its answer.

**Cause.** The job's handlers were watched only for a bare `OutOfMemoryError`, and only on the task's own thread. Costly calls have other threads.

**Fix.** Handlers look at the causes too, and so does each method that is given a `Throwable`, as a future's fallback is. On any thread that taints the job's classes, and counts for every task that is running.
A soft reference would have shown every full heap without any hook. But the JVM also clears one that seems old, as it does after an idle hour, and each false alarm would start Spark.

**What went wrong.** The first fix passed its unit tests, and failed the trial's script. Tainted classes blame no record, so the task failed with an error that the worker did not hand over. For the same reason, a record that truly fills the heap was no longer quarantined. Now every failure of the job's is handed over, and a record is blamed if it runs out again, alone and in fresh classes.

**Test.** `CaughtLackOfMemoryTest`, `SpoiledCostlyMapTest.aFallbackForALackOfMemoryIsNotSaved`, `WorkerWorkflowTest.soDoesOneThatAFutureReportsOnAnotherThread`, and `qa/defects/memory/a-lack-of-memory-in-a-future-quarantines-a-sound-record.py`.

**Cost.** A costly call that always runs out of memory now fails its run. A future that nobody reads [needed more](a-future-that-nobody-reads-hides-a-lack-of-memory.md).
