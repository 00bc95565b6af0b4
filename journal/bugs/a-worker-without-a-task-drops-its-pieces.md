# A worker without a task dropped its pieces

**Found by** reading the code.

**How it showed.** A worker that had had no task in a workflow, such as an owner that was busy when it began, dropped the pieces that it was sent after a minute. In a longer stage they then had one holder, and came through the leader.

**Cause.** Only a leader's first order ties a workflow's blocks to that leader's link. Others must expire, since their workflow may have ended.

**Fix.** A worker that becomes a second place without getting a task gets an order with no attempts, after the real ones. A usual tick has none.

**Test.** `WorkerWorkflowTest.aWorkerWithoutATaskIsToldToKeepItsPieces`.
