# `run --spark` ended the leader's application

**Found by** an independent trial of the documented limits.

**How it showed.** `run STORE --spark URL` beside servers made the leader's run fail.

**Cause.** The command connected as a leader does.

**Fix.** It is a guest, like [`verify`](verify-with-spark-ends-the-leaders-run.md). All such runs share one name, so a later one still takes the cores of a frozen one. A look at the election's folder would have missed a server without `--elect`.

**Test.** `StandaloneIT.aGuestLeavesTheLeaderItsCores`, and `qa/defects/cluster/run-with-spark-ends-the-leaders-application.py`.

**Cost.** Where a server holds every core, even a frozen server, the command fails and says that Spark gives it no executor.
