# An earlier release's backup was refused by the restore

**Found by** the author of [the fix for newer backups](a-verified-backup-is-refused-by-the-restore.md).

**How it showed.** One bit rotted in input that only an older version names. `verify` passed, and the restore failed.

**Cause.** Such damage is tolerated only in a restore, and an earlier release's backup cannot be told from a store.

**Fix.** It is also tolerated, with the same warning, in any store that this release has not yet published to.

**Test.** `BackupTest.aBackupFailsOnABodyThatOnlyAnOlderVersionHas` in `cli`.

**Cost.** A backup of such a store exits with 0 although an older version is damaged. It names the file.
