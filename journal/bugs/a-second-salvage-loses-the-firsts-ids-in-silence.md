# A second salvage loses the first one's ids in silence

**Found by** an independent trial of the salvage.

**How it showed.** A salvaged store lost the entry of its batch log that had [the first store's receipts](after-a-salvage-a-repeated-batch-counts-twice.md), and was salvaged from the same backup. No step warned, and a repeat of the first store's batch undid a later one. With another entry lost, it was a duplicate.

**Cause.** The ids are [lost altogether](a-repeat-of-a-lost-entrys-batch-counts-again.md). The salvage warns only of gaps among the input versions, and that entry had none.

**What helps.** A backup after the first salvage has the entry. No fix was tried.

**Test.** `SalvageStepsTest.aSecondSalvageWarnsIfTheEntryOfTheFirstsIdsIsLost` is expected to fail.
