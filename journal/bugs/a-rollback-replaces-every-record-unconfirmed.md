# A rollback could replace every record without `--confirm`

**Found by** a review of the known limits, and shown by an independent trial of them.

**How it showed.** A rollback removed all 100 records of an input unconfirmed, since the earlier version had 100 others.

**Cause.** Its guard compared the numbers of records, and not their keys.

**Fix.** Rollbacks use the `DeletionGuard` of snapshots. No key is read if the two versions share most of their segments.

**Test.** `TargetContract.aRollbackToAsManyOtherRecordsNeedsConfirmation`. `undoesAMistakenSnapshotWhetherItIsPendingOrPublished` relied on the old rule, and now asserts the refusal before it confirms.

**Cost.** To undo a published snapshot that had mostly other keys now needs `--confirm`. An unconfirmed rollback may read all keys of both versions; that was not measured.
