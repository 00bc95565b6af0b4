# A verified backup was refused by the restore

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** One bit rotted in a backup, in input that only an older version names. `verify` passed, and the restore failed.

**Cause.** [The check of a copy](backup-succeeds-on-damaged-data.md) reads more than `verify` does.

**Fix.** When the source is a backup that has not published since, such damage is named in a warning, and the restore goes on. A backup of a store in use still fails on it. [An earlier release's backup](an-earlier-releases-backup-is-refused-by-the-restore.md) was fixed later.

**Test.** `BackupTest.aBackupFailsOnABodyThatOnlyAnOlderVersionHas` in `cli`.

**Cost.** The restored store has the damaged older version, as its backup had.
