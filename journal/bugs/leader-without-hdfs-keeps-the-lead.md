# A leader that could not reach HDFS kept the lead

**Found by** an independent trial of the core.

**How it showed.** With the leader cut from the NameNodes but not from ZooKeeper, no version came for minutes.

**Cause.** It resigned only after three failed runs, and a call to HDFS is tried 80 times before it fails.

**Fix.** `StorageWatchdog` asks the storage every 3 s if there are other servers, and has the leader resign after 36 s without an answer.

**Test.** `SchedulerTest.leaderResignsWhileItsCallsToTheStorageHang`.

**Cost.** One call to the storage in 3 s. If HDFS is down for all servers for that long, the lead moves, and a run under way is lost.
