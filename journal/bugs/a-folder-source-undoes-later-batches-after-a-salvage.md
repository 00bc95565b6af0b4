# A folder's source undoes later batches after a salvage

**Found by** an independent trial of the fixes to salvage.

**How it showed.** A file gave two records after the backup, and a `submit` then deleted one and corrected the other. After the salvage the source took that file again, and both had their first values.

**Cause.** The steps give the input the old store's records, but the source keeps the backup's position. Kafka's source reads on in the same way.

**Fix.** None yet. The steps name the first batch that may be undone, and say to repeat such changes after the source's sync. A reload would undo them too. The way out is to copy the old store's position and marks, paused at the salvaged version. But reading on from the backup's position is also what brings back a source's lost records, so that must stay possible.

**Test.** `SalvageStepsTest.aFoldersSourceUndoesNoLaterBatch` is expected to fail.

**Cost.** None.
