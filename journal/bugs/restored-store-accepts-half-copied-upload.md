# A restored store accepted a half-copied upload

**Found by** independent trials of the operator's tools and of sending data (also as `receipt-for-a-file-that-a-restore-cut-short-loses-the-batch`).

**How it showed.** A backup was made while a file was being staged. The restored store acknowledged its receipt, the id was spent, and every run failed.

**Cause.** The batch log adopted an upload if its folder existed. A copy has the same secret, so it honours the original's receipts.

**Fix.** `BatchLog.accept` requires each adopted file to reach to the end of what the batch names in it, which also covers snapshots of the file system. Likewise a retry from the inbox refuses a taken folder that lacks an entry of the first try's list, since a backup leaves out links.

**Test.** `UploadsTest.stagedFileThatACopyOfTheStoreCutShortIsNotAccepted`, and `InboxRetryTest.aRetryDoesNotAcceptATakenFolderThatABackupCopiedWithoutItsLinks`.

**Cost.** One look at the size of each staged file when it is accepted. Not measured.
