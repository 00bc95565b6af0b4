# A PostgreSQL reader saw a replaced table empty

**Found by** an independent trial of other systems' contracts.

**How it showed.** One `REPEATABLE READ` transaction saw 100 items and no prices.

**Cause.** The table that replaced the old one had only rows that were younger than the reader's snapshot.

**Fix.** The table is altered in place. A change of type needs [more](../postgres-rewrites.md).

**Test.** `PostgresSinkIT.aReaderOfOneSnapshotKeepsItsRowsWhenTheTableGainsAField`.

**Cost.** That of [altering in place](a-new-field-drops-the-access-rules-of-a-sinks-table.md).
