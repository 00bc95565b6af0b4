# A commit from outside cost an Iceberg table its tag

**Found by** reading the code.

**How it showed.** Somebody committed to one table between a step's decision and that table's snapshot. The other tables had `v1`, `v2` and `v3`, and this one `v1` and `v3`.

**Cause.** The next step loaded the table again, but as of the next version.

**Fix.** If a target keeps versions and lacks a table of the one that it holds, it first gets that version again.

**Test.** `IcebergSinkIT.aCommitFromOutsideJustAfterTheDecisionCostsNoTag`.

**Cost.** One more step after such a commit, but no more loads.
