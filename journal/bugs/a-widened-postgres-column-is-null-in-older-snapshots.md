# A widened PostgreSQL column was null in older snapshots

**Found by** an independent trial of the sinks' and the guard's fixes.

**How it showed.** After `int` became `long`, a `REPEATABLE READ` reader got nulls that no version had.

**Cause.** The column was dropped and added, and a snapshot always sees the newest columns.

**Fix.** The old rows are converted, and put back frozen. See [the design](../postgres-rewrites.md).

**Test.** `PostgresSinkIT.aReaderOfOneSnapshotKeepsItsValuesWhenAFieldChangesItsType`, and the test after it.

**Cost.** Readers wait while the rows pass through the leader. A foreign key to the table stops the change, as in 0.3.0.
