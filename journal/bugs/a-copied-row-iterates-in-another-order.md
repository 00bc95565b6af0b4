# A copied row iterated in another order

**Found by** an independent trial of the core engine.

**How it showed.** Two tables of one function on the same rows differed in 24 of 50 rows.

**Cause.** The record's constructor gave the copy's `HashMap` another capacity, and `RowContents` ignored order.

**Fix.** Order counts, so the row is made again. A copy of a `HashMap` is one too if that keeps its order.

**Test.** `SharedRowsTest.aMapThatAConstructorHasThinnedOutKeepsItsOrder` and `mapsKeepTheirOrderWhenTheirReadersUseThem`.

**Cost.** Such a map runs once for each reader.
