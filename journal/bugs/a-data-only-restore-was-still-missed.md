# A data-only restore was still missed (partly open)

**Found by** an independent trial of the fixes of connectors.

**How it showed.** The PostgreSQL sink called restored rows up to date if the table had been empty, or if the restore ran while a commit merged another table. And a user's update of all rows failed a step.

**Cause.** Only a table that had rows was checked, and only at the start of the commit, which then failed. A row that is newer than the asking transaction has a negative age, and passed for an old one.

**Fix.** A table that has or had rows needs one as old as its stamp. The commit asks just before it merges the table, or stamps an unchanged one, and does not count rows that an open transaction is deleting. A table in doubt fails no step. It keeps its old stamp, so the next step loads it.

A restore between that check and the stamp is still missed, since its rows are older than the stamp. A `SHARE` lock would close that gap, but each commit would then cancel vacuums, and wait for every user's write. We did not build it.

**Test.** `PostgresSinkIT`'s `rowsThatAreRestoredToAnEmptyTableGoAgain`, `rowsThatAreRestoredWhileAnotherTableIsMergedAreLoadedAgain` and `aUsersUpdateOfAllRowsFailsNoStep`. `rowsThatAreRestoredBetweenTheirMergeAndItsCommitAreLoadedAgain` is expected to fail.

**Cost.** For each table, a commit sends two more small queries, and briefly locks one row.
