# `verify` wrote to a backup

**Found by** a review of the documented promises.

**How it showed.** A sliced `verify` left the entries of its lease in a backup.

**Cause.** It took slices on a cautious estimate of the scratch disk that it needs, and slices keep their state in the store.

**Fix.** In part. A copy that has published nothing is verified in one piece first, so a backup that 0.3.0 could verify is only read.
If that fills the scratch disk, `verify` still takes slices. Their state needs a place that all workers can read, and the store is the only one. To refuse would leave a large backup unverified. This is [a known issue](../../README.md#known-issues).

**Test.** `BoundedRunsTest.verifyWritesNothingToABackupThatFitsAfterAll`. `SliceSizesTest.verifyOnlyReadsABackupThatOutgrowsTheScratchDisk` is expected to fail.

**Cost.** A copy that needs slices fills the scratch disk once first, even if a server has just begun to use it.
