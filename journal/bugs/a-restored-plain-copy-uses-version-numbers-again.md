# A restored plain copy used version numbers again

**Found by** the author of [the fix for backups](a-restore-uses-version-numbers-again.md).

**How it showed.** A store was restored with `cp`. A follower that had seen version 3 got the changes since another version 3.

**Cause.** Only `backup` made a copy's numbers jump.

**Fix.** A store carries a mark that a rename keeps and no copy does (`OriginalMark`; on HDFS the id of `logs/`). The local mark is renewed with each version, so `rsync --delete` over the original shows too. The first process that is about to publish on a copy adds a jump to its metadata. A false alarm, as after `chown -R`, may come while servers run, so every process checks its numbers against each newest entry, and a cancellation orders itself against any claim of a later version.

A disk that is rolled back to a snapshot, a copy that was made before the store had a mark, and `distcp -update` over the original show nothing in the store, and [have a page of their own](a-disk-that-is-rolled-back-uses-version-numbers-again.md).

**Test.** `PlainCopyTest.aCopyNeverUsesItsOriginalsVersionNumbersAndARenamedStoreCountsOn` and `aWriterFromBeforeTheJumpMayWinOrLoseTheVersion`; `HdfsStorageIT.aCopiedFolderIsToldFromARenamedOne`.

**Cost.** Numbers of 16 digits after any copy, move to another disk, or change of all files' owner or permissions. Two empty files are made and two deleted for each local version, without a sync; not measured. Earlier builds that know backups' jumps refuse such a copy once it has jumped.
