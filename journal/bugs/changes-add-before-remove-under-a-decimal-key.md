# `changes` added before it removed under a decimal key

**Found by** an independent trial of reading and access.

**How it showed.** After keys such as 3.50 were sent again as 3.5, a mirror that applied `changes` by key lacked 12 of 20 rows.

**Cause.** `ChangeWriter` put removals first only among keys with the same bytes, and the two forms may lie in different partitions.

**Fix.** If a table's key holds a decimal, all removals come before all additions, as for a table without a key.

**Test.** `TableChangesTest.removeAllRowsFirstIfTheKeyHoldsADecimal`.

**Cost.** Such a table's difference is read twice; not measured.
