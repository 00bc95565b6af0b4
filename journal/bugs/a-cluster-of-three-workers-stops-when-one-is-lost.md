# A cluster of three workers stopped when one was lost

**Found by** an independent trial of the cluster under stress.

**How it showed.** Every upload got 503, "only 2 of 3 replicas were written", until the worker was back.

**Cause.** A write needs three DataNodes, and `cluster new` and the runbook allowed just three.

**Fix.** `cluster new` refuses three DataNodes, and the runbook says four. Two kinds of cluster get a warning instead, and still stop with a DataNode: one that exists, since `node` must go on starting it, and one that is all on loopback, which cannot survive the loss of its machine anyway. Two replicas would risk confirmed data, and a DataNode on a control machine would put most of the store on a JournalNode's disk.

**Test.** `MistakesTest.aClusterThatTheLossOfOneWorkerWouldStopIsNotDescribed`.

**Cost.** The smallest new cluster on HDFS has one more worker.
