# A batch after a lost, published entry was never published

**Found by** an independent trial of the batch log's witness.

**How it showed.** The newest entry was lost after its batch had been published, and its witness was deleted. The next batch was confirmed, and every run passed it by.

**Cause.** It got the lost batch's number.

**Fix.** Before its first upload, a process that reads the logs sees that the batch log reaches the published input version. Otherwise the store is damaged.

**Test.** `LostEntryTest`.

**Cost.** One look at two logs for each process. Such a store must be restored.
