# The PostgreSQL sink deleted the rows of an inheriting table

**Found by** an independent trial of the latest repairs, as a lead.

**How it showed.** A user's archive was made with `INHERITS` from the sink's table. A change of fields or a reload emptied it, and an ordinary step changed its rows of the same keys.

**Cause.** `DELETE`, `UPDATE` and `MERGE` reach children unless they say `ONLY`.

**Fix.** They say it, as do the sink's proofs of its rows. That alone would go silently wrong where a trigger diverts inserts to children, since no later delete would reach them. So if a table has children, each step checks that its rows are in the table itself, and stops if not. Refusing every table with children would have stopped the archive's user too.

**Test.** `PostgresSinkIT.rowsOfATableThatInheritsAreNotTheSinks` and `aTriggerThatDivertsRowsToAnInheritingTableStopsTheSink`.

**Cost.** One query of the catalog for each changed table. A sink's table cannot be partitioned by inheritance.
