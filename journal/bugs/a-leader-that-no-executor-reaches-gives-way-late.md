# A leader that no executor reached gave way late

**Found by** an independent trial of the core, and by the author of [the first fix](a-leader-that-no-executor-reaches-keeps-the-lead.md).

**How it showed.** With the leader cut off from its executors, a version took 70 s, where 60 are promised. If it never had an executor it kept the lead for two minutes, and for three with a deployment pending.

**Cause.** A driver that heard nobody waited the longest timeout of 45 s, and then 15 s for new executors. A new leader waited a minute on connecting, and another for each thread that wanted a runner. A term could not end during such a wait.

**Fix.** If all executors are silent, they get the usual timeout and 15 s more: 20 s in a small run, and still 45 s in a long one. A new leader resigns after 35 s if a standalone master has workers, none has come, and there is another server.
A slow cluster looks the same, so a server does that once in ten minutes (`ExecutorWatchdog`). The end of a term ends any wait for executors, and no application is started after it.

**Test.** `FailureDetectorTest.aDriverThatHearsNobodyGivesUpInTimeForAnotherToPublishASmallRun`, `ExecutorWatchdogTest`, and the script `a-leader-that-never-had-an-executor-gives-way-late`.

**Cost.** A small run no longer outlasts 20 to 45 s without any executor; it starts again. If executors take over 35 s to start, each server loses that time once. On YARN, where an application may queue, a new leader still waits in full, and without the shuffle plug-in Spark's own timeout finds silent executors.
