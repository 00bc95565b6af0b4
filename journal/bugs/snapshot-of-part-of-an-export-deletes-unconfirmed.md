# Part of an export, sent as a snapshot, deleted 87% of the input unconfirmed

**Found by** an independent trial of sending data.

**How it showed.** The first file of `export --input`, alone, was accepted as a snapshot without `--confirm`. It left 50,055 of 400,000 records.

**Cause.** The guard sampled the keys with the lowest partition hashes, and an export is written in that order.

**Fix.** `DeletionGuard` first compares the numbers of records, which is exact. Then it samples by a hash that has nothing to do with the partitions, over all of them.

**Test.** `SnapshotTest.firstPartitionsOfALargeInputAreNoSnapshotOfIt`.

**Cost.** An unconfirmed snapshot now has all its keys, and all those of the input, read in one process, where a large one had about 1,000 parts and a few partitions read. That time grows with the input, and was not measured. `--confirm` spares it.
