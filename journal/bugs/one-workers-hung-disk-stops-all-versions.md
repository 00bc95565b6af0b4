# One worker's hung disk stopped all versions

**Found by** an independent trial of the cluster under stress.

**How it showed.** The scan of one batch waited for a hung scratch disk, beside two idle workers.

**Cause.** Spark speculates only once half of a stage's tasks have finished, and the executor's heartbeats went on.

**Fix.** A stage of one task gets a speculative attempt after 10 s. For all other shapes of a stage, an executor ends itself if its disk has not answered a write of one byte for two minutes.

**Test.** The script of this name, whose run now takes 7 to 18 s, and `DiskWatchdogTest`.

**Cost.** A stage of one task that takes over 10 s runs twice, a sink's step too. Where `spark.executor.cores` is set, so does a stage that fits one executor.
