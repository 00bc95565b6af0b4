# A disk that hung under a costly map stopped all versions, and `cancel`

**Found by** an independent trial of the resident workers.

**How it showed.** One worker's disk hung during its calls. The run stood for good, and so did its cancellation.

**Cause.** The watchdog renewed the stuck task's permit. Only executors had a `DiskWatchdog`. A failed stage waited for every worker that answered.

**Fix.** Ingest processes and children have that watchdog too, and it also probes the cache's disk. A stopped attempt is left behind after 5 s, once its permit has lapsed.

**Test.** `DiskWatchdogTest`, `WorkerWorkflowTest.aFailedStageDoesNotWaitForAWorkerWhoseDiskHangs`.

**Cost.** Such a run still waits a little over two minutes, since calls must not be made twice on suspicion.
