# `cluster status` missed three problems

**Found by** independent trials of the operator's tools, and one failure of a script on a crowded machine.

| how it showed | cause | fix |
| --- | --- | --- |
| On real hosts it said healthy while no ingest process ran | Other machines' were neither asked nor counted | Once a server leads, it asks them all, and names the first ten that are not listed |
| A retirement that would leave too few DataNodes showed only as "not drained yet" | `node` refuses such a description in its own log, and goes on with the old one | The status makes the same check, and gives its reason |
| Once it said healthy just before `fsck` found 7 missing blocks | By reading: a DataNode with a new disk counted once any NameNode had its report. The active one could still have its predecessor's entry, and the replicas with it | It counts only once it hears from the active NameNode |

We could not repeat the third failure on real processes, so its cause is likely, and not proven.

**Tests.** `ClusterStatusTest.otherMachinesIngestProcessesAreCounted` and `aRetirementThatTheNodesRefuseIsNamed`, and `ReplicasTest.aDataNodeThatOnlyTheStandbyKnowsDoesNotCount`.

**Cost.** One more request for each worker.
