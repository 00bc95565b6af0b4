# A column that replaced a renamed one kept its old values

**Found by** an independent trial of the fixes to the Kafka source.

**How it showed.** A table's last column was renamed, and a new one got its name. The input kept the former's values.

**Cause.** `ColumnHistory` saw a later place only behind a column that it knew.

**Fix.** In PostgreSQL any later place is a change. A connector that begins to include an earlier column now needs `altered`.

**Test.** `RowHistoryTest.aColumnThatTakesTheNameOfTheLastOneIsAnotherColumn`.
