# A restore used version numbers again

**Found by** an independent trial of the known losses.

**How it showed.** A follower that had seen version 3 asked the restored store for the changes since 3. It got those of another version 3, and missed a record for good.

**Cause.** A copy counted on from its last version, as its original had.

**Fix.** A copy's next version is numbered with the time of the backup in microseconds (`VersionNumbers`), and the numbers in between are `EXPIRED`. The kept versions stay readable, and can be rolled back to. An epoch in each request would have kept numbers short, but would not protect a client that sends only a number. Changes from one less than the first new version mean those from the version before it.

**Test.** `BackupTest.aRestoredStoreNeverUsesItsOriginalsVersionNumbers` in `cli`, and two tests of the jump in `store`'s `BackupTest`. `aRestoredStoreHasTheJobThePendingBatchesAndTheirIds` asserted that the next version is 2, and now takes the number from the run.

**Cost.** Version numbers of 16 digits after a restore, and format 4 of log entries. Input versions are still used again. A backup on which an earlier release publishes does not jump. [A plain copy now does](a-restored-plain-copy-uses-version-numbers-again.md).
