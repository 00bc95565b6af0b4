# A split-off leader kept the lead while it started Spark

**Found by** [the record of clients' requests](../clients-record.md#with-the-stricter-checks), on S3.

**How it showed.** A new leader was cut off from Spark's masters, but not from the store, and a run then needed Spark. No version came for 187 s.

**Cause.** `ExecutorWatchdog` counted only the time in which a master had told of workers. A leader that reached no master heard of none. Each thread that wanted a runner then took its turn: 20 s for our probe of the masters, and a minute for Spark's own tries.
The first fix mended only that, and the script still failed. A leader resigns only for a rival, and this one heard no other server. Had it resigned, it would have claimed the next term at once, before the others knew.

**Fix.** If the probe finds no leading master in its 20 s, the leader asks the watchdog, as one does that [reaches no resident worker](../handover.md). If there is another server, the term ends, and no application is started.
A challenge in the store now counts as a rival. A server that has resigned, hears nobody and is being challenged waits 50 s before it claims again, so that a challenger's time runs out first. That changes only who leads, and the version log still lets one publish.
We did not time the start of the `SparkContext` from another thread. A slow start would look the same, and on YARN an application queues there.

**Test.** `UnreachableMasterIT`, `StoreElectionIT.aLeaderBehindABrokenLinkKnowsOfItsRivalAndCanGiveWayToIt`, and the script `a-split-off-leader-keeps-the-lead-while-it-starts-spark`, in which the version now came after 45 s.

**Cost.** If all masters are down for 20 s while work needs Spark, the lead moves in vain, once in ten minutes for each server. A server that has just done so waits in full, as before. If the only challenger dies just as the leader resigns, nobody leads for 50 s.
