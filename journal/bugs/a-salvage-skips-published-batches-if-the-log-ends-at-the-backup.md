# A salvage skipped published batches if the log ended at the backup

**Found by** an independent trial of the operator's tools.

**How it showed.** The log's last entry, of a published batch, was lost with its witness. The log then ended where the backup's did, and `restore --salvage` said that the new store had all batches.

**Cause.** "With nothing to add, it does not matter what stands in the way of a copy", and only the logs' receipts said whether there was something to add.

**Fix.** A newest version beyond the log's end counts as lacking too. So does a damaged one that the new store lacks, as a trial of the first fix showed, and a step then asks for any batch beyond the log's end.

**The same mistake elsewhere.** The sources' positions go with the log's end, but the salvaged records do not. A folder's source took its file again, over a later batch. Now, if the lost end may have had a source's batch, the sources are paused or asked to reload, as for any batch whose id is lost.
A source that never had a position in the rest of the log cannot be paused, so a step says what a paused one's would. And where records are damaged, the last logged batches are no longer repeated after records that are newer than they. That was found by reading, and has no test.

**Test.** `SalvageStepsTest.aBatchThatOnlyAVersionStillHasCountsOnce`, `aStepAsksForWhatOnlyADamagedVersionMayHaveHad` and `aSourceWhosePositionWentWithTheLogsEndUndoesNothing`.

**Cost.** In that case a source that had not moved is paused too.
