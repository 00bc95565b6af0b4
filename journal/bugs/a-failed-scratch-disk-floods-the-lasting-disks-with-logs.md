# A failed scratch disk flooded the lasting disks with logs

**Found by** an independent trial of the cluster under stress.

**How it showed.** The master started 300 executors a second on a worker with a read-only scratch disk. That logged 60 GB a day beside HDFS, and `cluster status` said healthy.

**Cause.** Spark has no pause between tries, and its limit on them ends the application. A log was cut only when its daemon started.

**Fix.** The launcher starts `PacedWorker`, a subclass of Spark's worker. After a burst it takes one launch in two seconds, whatever makes them fail. From a launch for which the disk took no folder, until it takes one, the worker sends no heartbeat. So the master gives it up after a minute, `cluster status` names it, and it returns by itself. To end the worker instead would leave it dead under `cluster up`, even after a disk that was only full. `node` also cuts logs while their daemons run.

**Test.** `LaunchesTest`, `DaemonLogTest`, and `qa/defects/cluster/a-failed-scratch-disk-floods-the-lasting-disks-with-logs.py`.

**Cost.** The subclass depends on internals of the bundled Spark. A cut can lose a few lines of a log.
