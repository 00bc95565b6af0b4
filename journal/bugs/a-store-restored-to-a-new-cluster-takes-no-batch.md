# A store that was restored to a new cluster took no batch

**Found by** an independent trial of the launcher's cluster.

**How it showed.** After the runbook's steps the cluster was healthy, and refused every batch.

**Cause.** The runbook said that the launcher's fence stands for `--take-over`, but it cannot shut a store outside its own HDFS.

**Fix.** The runbook says so. On HDFS the launcher starts no server on a store that still follows another, and names the command. So the cluster is not healthy, and that command finds the store unused.

**Test.** `CurrentStoreTest.noServerStartsOnAStoreThatFollowsOneOutsideTheCluster`.

**Cost.** To rehearse on such a cluster takes `restore --no-catch-up` first.
