# A join to an aggregate by a decimal key doubled rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** Two sales with the rates 1.5 and 1.50, joined to their total by rate, gave four rows, and none had the total.

**Cause.** Reducers told the two keys apart, and joins did not.

**Fix.** `groupBy` drops the scales of its key, so every step takes them for one key, as inputs, `get` and SQL do. `distinct` and `countDistinct` compare values, which keep their scale.

**Test.** `DecimalsTest.aRowMeetsOneResultOfItsOwnAggregate`. The model in `scalesAreThoseOfPlainJavaOverTheLiveRows` now groups by number, and so do one case each in `AggregatesTest` and `CompositeKeyTotalsTest`.

**Cost.** A group's key comes back without trailing zeros, as it did in 0.1. The format of saved state is `state7`, so the first run is a full one.
