# Only PostgreSQL's old rows were checked

**Found by** the author of [that check](../debezium-old-rows.md).

**How it showed.** In MySQL, a row that had changed without an event, and was then updated, stopped nothing. The table's other rows stayed wrong.

**Cause.** Repeated events were told from new ones by PostgreSQL's LSN.

**Fix.** [Any database's time of the change serves](../debezium-old-rows.md#other-databases).

**Test.** `RowHistoryTest.anotherDatabasesOldRowsAreCheckedByTheirTimes`, and the two tests after it.

**Cost.** Those sources now keep a mark for each key too.
