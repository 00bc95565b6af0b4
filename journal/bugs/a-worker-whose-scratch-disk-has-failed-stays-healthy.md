# A worker whose scratch disk had failed stayed healthy

**Found by** an independent trial of the cluster's fixes.

**How it showed.** `cluster status` was healthy for eight minutes after a scratch disk failed. The machine's ingest process stayed listed, and answered an upload with 503.

**Cause.** A worker tested its disk only for a new executor, and the old ones lived on. An ingest process never tested its disk.

**Fix.** Each makes a folder before every heartbeat or report. While that fails, the worker sends no heartbeat, and the ingest process has the leader take it off the list. A disk that is only full counts as before, since one large run could otherwise take all workers away.

**Test.** `LaunchesTest.aDiskThatFailsWhileNoExecutorStartsIsNoticed`, and for both daemons the script of this name in `qa/defects`.

**Cost.** A folder is made and deleted for each heartbeat and report.
