# Borrowed executors were held for good after a master's failover

**Found by** an independent trial of the cluster under stress.

**How it showed.** Executors that were due to go back while the master was away kept their cores, and got no task again.

**Cause.** Spark marks an executor at the first request to end it, and leaves it out of later ones, even if the first was lost.

**Fix.** Until Spark reports its removal, the driver's answer to such an executor's regular question tells it to end itself.

**Test.** `ExecutorDemandTest.executorThatOutlivesItsReturnIsToldToEndButNoHeirOfItsId`, and `qa/defects/cluster/borrowed-executors-are-held-for-good-after-a-masters-failover.py`.

**Cost.** One more field in that answer.
