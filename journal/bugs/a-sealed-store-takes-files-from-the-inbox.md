# A sealed store takes files from the inbox

**Found by** an independent trial of clients' requests under faults.

**How it showed.** A sealed store, or one with a full backlog, moved a batch out of the inbox and then declined it.

**Cause.** Only the commit asked whether the store takes batches, and only a refusal gave files back.

**Fix.** The store is asked before any move. A seal that comes in between gives the files back.

**Test.** `InboxRetryTest.aSealedStoreLeavesTheFilesInTheInbox` and `soDoesAFullBacklog`.

**Cost.** None.
