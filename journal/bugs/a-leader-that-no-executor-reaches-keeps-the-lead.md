# A leader that no executor reached kept the lead for minutes

**Found by** an independent trial of the core.

**How it showed.** Packets to the leader's Spark ports were dropped. Nothing was published for 195 s, although two healthy servers stood by.

**Cause.** A leader resigned only after three failures, and each new application waited a minute for its first executor.

**Fix.** A leader resigns after one run that fails for lack of executors, if there is another server.

**Test.** `SchedulerTest.leaderThatNoExecutorReachesResignsAfterOneRun`.

**Cost.** A version now took 69 s, most of which Spark needs to give up its executors. While no worker is up, the lead changes hands after each failed run. A server that is already cut off when it is elected keeps the lead for two minutes, so that whoever waits for a run gets an answer.

[A later fix](a-leader-that-no-executor-reaches-gives-way-late.md) has brought both times under a minute.
