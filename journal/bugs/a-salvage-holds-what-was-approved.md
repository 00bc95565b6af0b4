# A salvage was held for what had been approved

**Found by** an independent trial of the salvage.

**How it showed.** After the backup, an approved batch took a table from 100 rows to 40. The salvage's run was held for that again, as it was for an approved row of a table that must be empty.
The hold offers a rollback. That discarded all salvaged records, and the steps, taken again, were duplicates. The salvage's folder still has the records, which need new ids then.

**Cause.** The restored store judges the records by the backup's version, and no step brings an approval.

**Fix.** If the records are those of the old store's newest version, [its recent sizes](small-losses-start-again-after-a-salvage.md) replace the backup's, where they had only been added. So the run is judged as the old store's next one would have been.

**What stays.** Approved rows of a table that must be empty are held again, since the restored store would need those rows to compare with. So is a shrink if the newest version is damaged, or a rollback is pending. To approve again is right then.

**Test.** `SalvageStepsTest.aShrinkThatWasApprovedIsNotHeldAgain`. `rowsThatWereApprovedAreNotHeldAgain` is expected to fail.

**Cost.** One more field in `salvaged-sizes`, in format 9.
