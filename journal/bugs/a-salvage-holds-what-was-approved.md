# A salvage was held for what had been approved

**Found by** an independent trial of the salvage.

**How it showed.** After the backup, an approved batch took a table from 100 rows to 40. The salvage's run was held for that again, as it was for an approved row of a table that must be empty.
The hold offers a rollback. That discarded all salvaged records, and the steps, taken again, were duplicates. The salvage's folder still has the records, which need new ids then.

**Cause.** The restored store judges the records by the backup's version, and no step brings an approval.

**Test.** `SalvageStepsTest.aShrinkThatWasApprovedIsNotHeldAgain` and `rowsThatWereApprovedAreNotHeldAgain` are expected to fail.
