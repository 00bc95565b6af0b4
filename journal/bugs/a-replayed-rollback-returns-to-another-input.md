# A rollback that was replayed after a restore returned to another input

**Found by** an independent trial of the operator's tools.

**How it showed.** The replayed `rollback --to 2` exited 0 and kept the batch that it had undone.

**Cause.** The restored store had given that number to another version.

**Fix.** [It never does so now](a-restore-uses-version-numbers-again.md). The rollback is refused, and the message and the runbook say how to find the version that is meant.

**Test.** `BackupTest.aRestoredStoreNeverUsesItsOriginalsVersionNumbers` in `cli`.

**Cost.** None of its own.
