# An ALTER TABLE left old values in Debezium's input

**Found by** an independent trial of the known limits.

**How it showed.** After `ALTER COLUMN TYPE … USING`, or a column that was dropped and added again, the store mixed old and new rows.

**Cause.** Such a rewrite sends no events, and each later event was judged alone.

**Fix.** `ColumnHistory` stops at a declared column with another type or a later place, and `RowHistory` at an old row that is not its key's last. [The journal](../debezium-old-rows.md) has the design and its cost.

**Test.** `RowHistoryTest`, and `restarts-of-debezium-stop-no-source.py`. A dropped partition stays open: `DebeziumIT.theRowsOfADroppedPartitionLeaveTheInput`.
