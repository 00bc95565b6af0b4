# A replay undid a skip from before the upgrade

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** After a rollback and a skip under 0.3.0, the new release rolled back to the version that the first rollback had made. Its replay turned `a=1` into `a=666`.

**Cause.** That version is older than the skip, and a replay looked only for the skip's mark, which 0.3.0 never wrote.

**Fix.** A replay finds in the receipts the last answer of format 6 to a rollback that still holds. A folder starts after it if it changed no mark, since only a skip changes none. Other sources ask for `--replay-remaining`, since receipts have no position to start from.

**Test.** `UpgradedSourcesTest.aFoldersSkipLastsUntilARollbackToBeforeIt` and `aTablesReplayAsksBeforeItMayUndoASkip`.

**Cost.** A replay reads all receipts twice. At that version, a table or topic also asks if 0.3.0 had replayed.
