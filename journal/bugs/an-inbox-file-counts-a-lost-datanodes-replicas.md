# An inbox file counted a lost DataNode's replicas

**Found by** the author of [the fix for the status](replacing-workers-by-the-runbook-loses-the-store.md).

**How it showed.** In a test, a producer's file had three replicas and a DataNode was stopped. The file was then still fit to become a batch as it was, with two.

**Cause.** The NameNode lists a silent DataNode's replicas for a minute or more. Our own writes were not affected: a lost DataNode cannot join their pipelines, and so never reports their blocks.

**Fix.** A replica of such a file counts only if its DataNode has accepted a connection within 5 s (`DataNodeProbe`). Otherwise the file is copied.

**Test.** `HdfsFaultsIT.aProducersFileIsNotTakenAsItIsWhileTheNameNodeStillCountsALostReplica`.

**Cost.** One connection to each DataNode that holds a piece of the batch, and 2 s for each that does not answer. A frozen DataNode counts, as its disk is whole.
