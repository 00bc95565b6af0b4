# A verified backup was refused by the restore

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** One bit rotted in a backup, in input that only an older version names. `verify` passed, and the restore failed.

**Cause.** [The check of a copy](backup-succeeds-on-damaged-data.md) reads more than `verify` does.

**Fix.** When the source is a backup that has not published since, such damage is named in a warning, and the restore goes on. A backup of a store in use still fails on it. So does the restore of a backup that an earlier build made, which cannot be told from a store; `clean --keep 1` on a plain copy of it gets past that.

**Test.** `BackupTest.aBackupFailsOnABodyThatOnlyAnOlderVersionHas` in `cli`.

**Cost.** The restored store has the damaged older version, as its backup had.
