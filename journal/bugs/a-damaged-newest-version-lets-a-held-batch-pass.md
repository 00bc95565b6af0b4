# A damaged newest version let a held batch pass

**Found by** an independent trial of the operator's tools.

**How it showed.** The old store had published 500 rows, then 1,000, and held a delete of 400. Its newest version was damaged. The salvage's steps published the 600 without an approval.

**Cause.** [A run comes before the first pending batch](a-salvage-publishes-a-batch-that-a-check-holds.md), so that the checks know the old store's sizes. Only the damaged version said which batch that is.

**Fix.** A run comes before each batch that may have been the first pending one. A check may hold one of those where the old store took several batches together, so a step says to go on then.

No run can come between two batches of one source, and a second trial showed that none follows a batch which only a replay brings. In those cases a hold on the damaged version supplies the size by which it was judged, and one run takes all the steps' batches.
The first try used the hold wherever there was one. But the restored store then has only the backup's version until the hold is approved or a batch corrects it, and a rollback would discard all that was salvaged.

If no run had judged those batches, there is no hold either, and a third trial saw a pending delete take 1,000 rows to 600 unasked. No file has the size then, so each check of a shrink holds the salvage's run until the operator approves its sizes.
A trial of that fix showed that a hold has only the sizes of the tables that failed, so the rule goes by each table.

**What stays.** That price is still paid in those two cases, and without a hold also if no batch is bad.

**Test.** `SalvageStepsTest.norIsItIfTheNewestVersionIsDamaged`, `norIfNoRunCanComeBetweenASourcesBatches`, `norIfOnlyAReplayBringsThatVersionsBatch`, `norIfNoRunHasJudgedItBesideASourcesBatch` and `norIfTheOldHoldHasOnlyAnotherTablesSize`. `thatVersionsRowsArePublishedMeanwhile` is expected to fail.

**Cost.** With checks and a damaged newest version, up to one run for each batch after the last readable version.
