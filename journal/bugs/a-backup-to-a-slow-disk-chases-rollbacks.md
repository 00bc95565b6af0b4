# A backup to a slow disk never ended under frequent rollbacks

**Found by** an independent trial of the operator's tools.

**How it showed.** With syncs of 25 ms and five rollbacks a second, a backup had not ended after two minutes, and halted clean-up all that time.

**Cause.** A rollback that was accepted while the logs were copied lacked its lease in the copy, so all logs were copied again.

**Fix.** The copy's batch log ends before such a rollback. It was accepted after the backup began, so the backup does not owe it.

**Test.** `BackupTest.aBackupEndsThoughRollbacksNeverPause` in `store`. `RollbackTest.rollbacksDuringABackupDoNotMakeItWalkTheUploadsAgain` asserted four passes over the logs, and now asserts one.

**Cost.** None.
