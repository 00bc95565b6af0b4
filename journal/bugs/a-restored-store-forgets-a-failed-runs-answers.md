# A restored store forgot a failed run's answers

**Found by** an independent trial of the operator's tools, by reading.

**How it showed.** If another job published a restored store's first version, clean-up deleted the answers that a failed build had kept, and they were paid for again.

**Cause.** Their folder was numbered 10,000 after the newest version, and the next one jumps further.

**Fix.** It is numbered from the next version.

**Test.** `CostlyMapsTest.theAnswersOfARestoredStoresFailedRunOutlastItsFirstVersion`.

**Cost.** None.
