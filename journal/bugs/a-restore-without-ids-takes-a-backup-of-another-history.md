# A restore without ids took a backup of another history

**Found by** an independent trial of where the fixes meet.

**How it showed.** A copy had taken a test batch. With `--skip-lost-ids`, its backup passed for the original's, and the restore sealed the original and published that batch.

**Cause.** The backup's ids stood in for the lost ones, and were then compared with themselves.

**Fix.** Each entry of the batch log says which store has accepted the batches from which number on, and the backup's list must begin the old store's. The ids in the old store's kept versions must match too.
A first fix had each backup record its ancestors, but a plain copy does not know when it parted. To compare the newest version would miss a pending batch, and refuse a backup with other partitions, which has a version of its own.

One case has no fix: 0.3.0 accepted the batch in both copies, and the old store has lost both its id and its version. What is left of the old store is then the same whichever batch it had. To refuse all such backups would cost sound ones their catch-up.

**Test.** `RestoreTest.withoutItsIdsTheOldStoreStillKnowsItsOwnBackups`, `withoutItsIdsTheOldStoreRefusesTheBackupOfAUsedPlainCopy`, and the two after that.

**Cost.** An optional field of format 7: about 50 bytes in each entry for each restore that a store has been through.
