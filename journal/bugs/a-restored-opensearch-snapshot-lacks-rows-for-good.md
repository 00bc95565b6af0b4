# A restored OpenSearch snapshot lacked rows for good

**Found by** an independent trial of what the product assumes of outside systems.

**How it showed.** After a snapshot of a busy sink was restored, rows were missing, and the sink had caught up.

**Cause.** A snapshot takes each shard at its own moment, so the checkpoint was newer than a table.

**Fix.** The checkpoint's document has each index's identity, and a restored index is loaded again. See [the design](../proofs-in-targets.md).

**Test.** `OpenSearchSinkIT.anIndexThatIsRestoredFromASnapshotIsLoadedAgain`.
