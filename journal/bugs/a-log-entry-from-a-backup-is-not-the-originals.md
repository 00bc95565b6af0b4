# A log entry from a backup was not the original's

**Found by** an independent trial of the operator's tools, by reading.

**How it showed.** The runbook said to replace a damaged file by a backup's. But a backup of a store in use had two entries of its own in the retention log, under names that the original gave to others. Such an entry would have set back the record of what clean-up had done.

**Cause.** The backup ended its pins in the copy by commits.

**Fix.** It takes them out of the copy's last entry instead, so every entry of a new backup says what the original's does. The runbook now warns against the logs of a backup that has been written to, or that an earlier build made.

**Test.** `BackupTest.aBackupAddsNoLogEntryThatCouldBeTakenForItsOriginals` in `store`.

**Cost.** None.
