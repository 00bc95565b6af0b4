# A sum that overflowed was published as a negative number

**Found by** an independent trial of the documented limits.

**How it showed.** Six times in nanoseconds added up to -7646744073709551616.

**Cause.** `sum`, `tally`, `totals` and the shared sort added in 64 bits.

**Fix.** All add in 128 bits (`WideSum`), and only a total must fit. `Math.addExact` would have made the verdict depend on the order of the terms.

**Test.** `TotalsTest.onlyATotalThatDoesNotFitFailsTheRun`, and `RandomSums`.

**Cost.** One more byte in each row of `sum` and `tally`. The first run after the upgrade is a full one (`state13`). A checksum needs `Reducers.invertible`.
