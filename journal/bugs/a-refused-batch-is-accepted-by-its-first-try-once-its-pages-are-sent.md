# A refused batch was accepted by its first try once its pages were sent

**Found by** an independent trial of the check of revisits. One of the clients and servers found the same for snapshots and rollbacks (`a-refused-snapshot-is-accepted-by-a-server-that-wakes` and `a-refused-rollback-is-accepted-by-a-server-that-wakes`).

**How it showed.** A server was frozen with a batch that another server refused for a stale revisit. The crawler sent those pages, the check held again, and the first server woke up and committed the batch over newer pages.
A refused snapshot or rollback undid later batches in the same way, even if the server had frozen before the request was sent.

**Cause.** A refusal judged one moment, and did nothing about the tries that were still on their way.

**Fix.** Such a refusal is [entered in the batch log](../../docs/internals/store.md#accepting-a-batch) before anyone hears of it, and shuts out the tries that began before it (`Attempt`). That holds for quarantines and releases too, and for any refusal of a try that the client calls a retry.
A server cannot tell a request that waited in its socket from one that was sent again on purpose. So our client says which refusals it knows of, and a try that knows too few gets a 503, which only a client that is still there will answer.

**Test.** `RefusedBatchesTest`, and the three scripts.

**Cost.** Such a refusal takes one commit, and so fails on a full disk. Entries have a new field once there has been one, of up to 2.5 kB. Our client sends a refused request twice when it is repeated under the same id and options, and now passes.
Each batch peeks at the log once more. [The leads](../leads.md#left-by-the-fixes) have what is not covered.
