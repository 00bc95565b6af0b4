# Each poison record leaks a copy of the job

**Found by** an independent attack on the fix that [loads a job afresh after a failure](exception-leaves-a-buffer-in-another-row.md).

**How it showed.** A job had a model of 40 MB and a static thread pool. Thirty records that threw exhausted a heap of 1 GB.

**Cause.** Each failure loads the job afresh, and the pool's thread kept each load in memory.

**Fix.** A job's classes tell `JobPools` of the JDK's pools and timers that they make. Those of a private copy are shut down after its one record, and those of tainted classes once two later loads are tainted too. This is a part of a fix: a thread that the job starts itself, a subclass of a pool, a shutdown hook and a JDBC driver still keep their load.

**Test.** `SharedJvmTest.thePoolsOfDiscardedLoadsEnd`.

**Cost.** An upload whose check meets a pool that was shut down has to be sent again.
