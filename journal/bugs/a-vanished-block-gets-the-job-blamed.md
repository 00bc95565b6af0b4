# A block that vanished on Spark got the job blamed

**Found by** the author of [the fix for an emptied shuffle file](an-emptied-shuffle-file-fails-a-sound-deployment.md), by reading.

**How it showed.** A task whose block had vanished without an error ran the job's code on the other rows. If that threw, the run failed with `USER_CODE`, which ends a deployment.

**Cause.** The audit comes only after the stage.

**Fix.** Each task reports how many blocks it sent to each shard. If a task fails in the job's code and got another number, the run starts again. A failure with all blocks is reported at once, as before.

**Test.** `SparkRunnerTest.theJobIsBlamedOnlyIfItsTaskGotAllBlocks`.

**Cost.** A task's report grows by a byte for each shard of each stage that it sends to. A loss of exactly 256 blocks looks like none, and is still blamed on the job.
