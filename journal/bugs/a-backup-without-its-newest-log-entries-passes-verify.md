# A backup without its newest log entries passed `verify`

**Found by** an independent trial of the known losses.

**How it showed.** A copy that had lost the last entry of its log of batches verified, and lacked an accepted batch.

**Cause.** Nothing recorded how long the logs were.

**Fix.** The backup writes each log's last entry into the body of `logs/charter`, and a log that is shorter is damaged. A file of its own could have been lost in the same way; the charter cannot, and earlier releases do not read its body.

**Test.** `BackupTest.aBackupThatLacksTheNewestEntryOfALogIsDamaged` in `cli`.

**Cost.** None measured. Backups made by earlier builds have no such record.
