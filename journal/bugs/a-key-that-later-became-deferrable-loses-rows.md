# A key that later became deferrable lost rows

**Found by** an independent trial of the known limits.

**How it showed.** `SET id = id + 1` left one of three rows.

**Cause.** A key's insert came before the delete of the row that had it. The check for that had given way to a declaration.

**Fix.** `RowHistory` stops at an insert of a key that has a row, unless the event is repeated or overlaps a snapshot.

**Test.** `RowHistoryTest.anOldRowMustBeTheLastOneOfItsKey`.
