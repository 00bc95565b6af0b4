# A later snapshot of one row left the deleted rows

**Found by** an independent trial of the fixes to the Kafka source.

**How it showed.** All rows but one were deleted while Debezium was away. The source took its new snapshot, and kept them.

**Cause.** Debezium marks the only row of its first table `first`, so `SnapshotProof` waited for a last one.

**Fix.** A batch that ends with that row alone counts as the end of the snapshot. The stop is not saved, so a look that came too early passes once a second row has arrived.

**Test.** `RowHistoryTest.aSnapshotsFirstRowMayBeItsOnlyOne`.
