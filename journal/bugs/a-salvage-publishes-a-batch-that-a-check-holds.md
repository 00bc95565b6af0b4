# A salvage published a batch that a check held

**Found by** an independent trial of the operator's tools.

**How it showed.** A batch deleted 400 of 1,000 rows, and was held. The restored store compared the 600 with the backup's 500, and published them.

**Cause.** The steps sent the records and the pending batches for one run.

**Fix.** If the job has checks, a run comes between the two, so the pending batches are judged as in the old store. Published batches that are sent again [come before that run](a-held-batch-passes-with-a-resent-published-one.md).

At first that was left out if a source took any of them. Each version recorded the position that the salvage gave the source, so a rollback to the first would have lost those batches.
Now a salvaged position has two points: `earlier` for the records, and `point` from the source's first repeated batch on. So no salvage is a special case.

**Test.** `aSourcesBatchThatIsDiscardedWithItCanBeReplayed`, `oneThatIsApprovedWithItIsNotTakenAgain` and `SalvageStepsTest.aBatchThatACheckHoldsIsNotPublishedUnasked`.
