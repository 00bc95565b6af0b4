# After a restore, published inbox files came back as unaccepted

**Found by** an independent trial of the operator's tools.

**How it showed.** A backup with a pending inbox batch was restored on the disk of its deleted original. After the run some files were back in the inbox, where the runbook says to submit them.

**Cause.** A file with its old inode and a new time counted as changed.

**Fix.** Where the batch saved a checksum, the content decides. Batches that an earlier release accepted have none.

**Test.** `InboxLeftoversTest.aPublishedFileWithANewTimeAndItsOldContentDoesNotComeBack`.

**Cost.** Such a file is read once more.
