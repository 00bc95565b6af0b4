# A restore without ids took a backup of another history

**Found by** an independent trial of where the fixes meet.

**How it showed.** A copy had taken a test batch. With `--skip-lost-ids`, its backup passed for the original's, and the restore sealed the original and published that batch.

**Cause.** The backup's ids stood in for the lost ones, and were then compared with themselves.

**Fix.** A backup records its ancestors, and how many batches it shares with each. All its batches must be shared with the old store through one of them. To compare the newest version would miss a pending batch, and refuse a backup with other partitions, which has a version of its own.

**Test.** `RestoreTest.withoutItsIdsTheOldStoreStillKnowsItsOwnBackups`.

**Cost.** An optional field of format 7. A backup of 0.3.0 has no such record, and a plain copy does not know when it parted.
