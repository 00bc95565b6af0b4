# A salvage asked for a rollback that could not be made

**Found by** seeds 7 and 13 of `RandomLostFilesTest`.

**How it showed.** A rollback was pending, and the entry of its version was lost. The steps sent the newest version's records, and then asked for that rollback, whose version the restored store never had.

**Cause.** Without the target, the salvage fell back on the newest version, which has the very batches that were undone.

**Fix.** It starts from the last readable version before the target, sends the batches up to the target, and leaves out the rollback and all that it undid.

**Test.** `RandomLostFilesTest.alsoIfTheVersionOfAPendingRollbackIsLost`.
