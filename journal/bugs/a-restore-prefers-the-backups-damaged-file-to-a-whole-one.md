# A restore prefers the backups damaged file to a whole one

**Found by** an independent trial of earlier leads.

**How it showed.** A restore failed on a file that the old store had whole.

**Cause.** The backup's copy always came first.

**Fix.** A damaged one is tried again from the old store.

**Test.** `RestoreTest.aFileThatIsDamagedInTheBackupComesFromTheOldStore`.
