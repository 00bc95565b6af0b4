# A revoked restore left logs that could take over

**Found by** a reading of the code, and then a test.

**How it showed.** A restore that woke after its store was opened failed, but left `.next-logs`. Had `logs/` then been lost, the store would have gone on from the backup's history without a word.

**Cause.** Only the removal of the old logs went through the folder by whose deletion a restore is revoked.

**Fix.** The new logs pass through that folder too.

**Test.** `TakenPathTest.aRestoreThatWasRevokedLeavesNoLogsThatCouldTakeOver`.
