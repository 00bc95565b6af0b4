# A machine whose name was gone stopped the cluster

**Found by** an independent trial of clusters of `node`s.

**How it showed.** The active NameNode's machine was lost with its name. The standby ended as it took over, and at each restart.

**Cause.** Hadoop refuses the whole journal if one JournalNode's name does not resolve.

**Fix.** The launcher gives such a JournalNode an address at which nothing listens, so it counts as down, and restarts the NameNode once that JournalNode answers again.

**Test.** `MachinesTest.aNameNodeIsNotGivenAJournalNodeWhoseNameIsGone`. The second restart has no test.

**Cost.** Such a failover takes a restart of the NameNode, and the machine's return another. Not measured.
