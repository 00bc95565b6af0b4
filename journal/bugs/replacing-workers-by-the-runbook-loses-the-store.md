# Replacing workers by the runbook lost the store

**Found by** an independent trial of clusters of `node`s.

**How it showed.** Three workers were replaced in turn by machines with the old names and new addresses. After each, `cluster status` was healthy with no block short, though nothing had been copied. After the third the store could not be opened.

**Cause.** The NameNode counts a silent DataNode's replicas for a minute, and the status believed it.

**Fix.** The status asks every DataNode that the NameNode lists whether it is there and has sent its block report. If the NameNode counts any other, as live or as stale, the cluster is not healthy and every block counts as short.

**Test.** `ReplicasTest`.

**Cost.** The status makes one more request for each DataNode, and must reach their HTTP ports. A replacement takes a minute longer. Speed was not measured.
