# A table's source stayed wrong after a salvage

**Found by** an independent trial of the fixes to salvage.

**How it showed.** A row changed after the backup, and changed back after the damage. The restored input kept the value in between for good, and so did a row that came and went. `status --check` passed.

**Cause.** The steps gave the input the old store's records, but the source kept the backup's position. It read the difference between that snapshot and the newest, which has no line for such a row.

**Fix.** If the salvage has lines for the input of a table's source that has moved since the backup, it ends that source's position. The source then stops until `--reload`, even if the operator misses the step.

**Test.** `SalvageStepsTest.aTablesSourceAsksForAReload`.

**Cost.** One reload of the table.
