# A delete missed a row in a PostgreSQL partition

**Found by** an independent trial of the latest repairs.

**How it showed.** Under 0.3.0 a trigger diverted a row to an inheriting table. After the upgrade, a step that only deleted that row succeeded, and the row stayed. So it did in a table made with `PARTITION BY`, where a reload failed with "duplicate key".

**Cause.** Statements say `ONLY`, and the check for diverted rows left out deleted keys.

**Fix.** Before a merge, the sink stops at a deleted key that the table lacks and a child has. It does not delete that row, which may be a user's. It refuses a partitioned table.

**Test.** `PostgresSinkIT.aDeleteOfARowThatOnlyAnInheritingTableHasStopsTheSink` and `aPartitionedTableStopsTheSink`.

**Cost.** Three queries of the catalog for each changed table, and with children one more lookup for each key. A reload takes a child's rows for a user's, so the message says to drop the diverted ones first.
