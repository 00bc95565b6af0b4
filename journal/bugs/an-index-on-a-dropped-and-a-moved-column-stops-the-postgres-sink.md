# An index on a dropped and a moved column stopped the PostgreSQL sink

**Found by** an independent trial of the fixes of sinks and disks.

**How it showed.** A deployment replaced a field. Every step then failed, as a column did not exist. No release had this bug.

**Cause.** The sink made all indexes of moved columns again, even those that also had a dropped column.

**Fix.** Such an index goes with its column, as it does if nothing moves.

**Test.** `PostgresSinkIT.anIndexGoesWithADroppedColumnThoughItsOtherColumnMoves`.

**Cost.** None.
