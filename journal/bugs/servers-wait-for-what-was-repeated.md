# After a restore, the servers waited for what had been repeated

**Found by** an independent trial of the fixes to restore.

**How it showed.** The operator repeated a late deployment on the restored store and then deployed a newer job. Or the late batch released a record that only the old store's run had quarantined, so that its repeat was refused. Either way no server started.

**Cause.** [The check for what a restore leaves behind](a-restore-leaves-a-late-quarantine-or-deployment-behind.md) looked only at the newest deployment, and asked for releases whose quarantine it did not ask for.

**Fix.** A repeat counts anywhere among the late deployments, unless the job that follows it was still due before it. A release is asked for only if the restored store has one of its keys in quarantine, or an earlier batch is missing too.

**Test.** `LateDeploymentsTest.anotherJobMayFollowTheRepeat` and `butRepeatsMustBeInTheirOrder`, `LeftBehindTest.aReleaseIsLeftBehindOnlyIfItsRecordIsInQuarantine`, and the script of this name.

**Cost.** If the restored store's own run quarantines the record later, it must be released again. Once clean-up has left only a release's id, any quarantined record of its input makes the servers ask for it; `release --fingerprint` is then accepted for any key.
