# A second salvage lost the first one's ids in silence

**Found by** an independent trial of the salvage.

**How it showed.** A salvaged store lost the entry of its batch log that had [the first store's receipts](after-a-salvage-a-repeated-batch-counts-twice.md), and was salvaged from the same backup. No step warned, and a repeat of the first store's batch undid a later one. With another entry lost, it was a duplicate.

**Cause.** The ids are [lost altogether](a-repeat-of-a-lost-entrys-batch-counts-again.md). The salvage warned only of gaps among the input versions, and that entry had none.

**Fix.** If the old store's log has lost any entry, and has a salvage's batch after the backup, a step says to let the producers repeat nothing from before that salvage.
A trial of this fix lost those batches' entries too, so the ids that versions list count as well.
No file of the store has those ids, so no more is possible, and the repeat still counts again if it is sent. A backup after the first salvage has the entry.

**Test.** `SalvageStepsTest.aSecondSalvageWarnsIfTheEntryOfTheFirstsIdsIsLost`.

**Cost.** The step also comes if the lost entry had none of those ids.
