# A restore cannot get past an old quarantine

**Found by** an independent trial of the operator's tools.

**How it showed.** A quarantine had to be skipped, and the replay then failed on its record.

**Cause.** Clean-up dropped the keys with the log's entry.

**Fix.** The archive of ids keeps them. A run that fails on a record no longer fails the restore.

**Test.** `RestoreTest.batchesWhoseEntriesAreGoneAreReplayedWithTheirQuarantine`.
