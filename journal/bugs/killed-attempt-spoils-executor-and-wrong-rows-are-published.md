# Spark's interrupt spoils an executor's classes

**Found by** an independent trial of Spark and HDFS. Its script `class-interrupted-by-cancel-stops-every-later-run.py` shows the same bug.

**How it showed.** A speculation's loser was interrupted while it read a static `FileChannel`, and the next version had 103 of 1,201 sound records as failures. After a `cancel` during a static initializer, every later run failed.

**Cause.** Spark kills an attempt with `Thread.interrupt()`, and only the engine's own stops tainted the job's classes. A local runner that was closed interrupted its tasks in the same way.

**Fix.** A job's code runs on a `TaskThread`, which taints the classes before it lets an interrupt through. On Spark that is a thread beside Spark's own (`JobThreads`), so a killed attempt has a second to reach its next key, and then keeps its classes. An executor's `define` is never interrupted.

**Test.** `KilledAttemptTest`, and `CutShortTest.afterTheRunnerWasClosed`.

**Cost.** Two hand-overs between threads for each task on Spark; not measured. A killed attempt holds its core for up to a second longer. Spark's own page no longer shows these tasks' CPU time.
