# Ingest processes that could not start stopped all versions

**Found by** an independent trial of the operator's tools.

**How it showed.** The workers' `node` was started again without the keystore's password. No version came, though Spark was idle.

**Cause.** Such a process took tasks for some seconds before its listener failed, and was started again and again. So the leader always heard some owner, and each run lost its workers.

**Fix.** The process takes tasks only once it listens. And a run that loses its workers [goes to Spark](../handover.md).

**Test.** `HandoverTest`, and `qa/defects/cluster/ingest-processes-that-cannot-start-stop-all-versions.py`.

`cluster status` [now counts them](cluster-status-misses-three-problems.md) on real hosts too.
