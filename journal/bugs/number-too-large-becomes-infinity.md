# A number that was too large became infinity

**Found by** an independent trial of the known wrong answers.

**How it showed.** 4e38 in a `float` and 1e309 in a `double` were published as Infinity.

**Cause.** Java's parsers do not fail on overflow.

**Fix.** Such a line is refused, as for an `int`. The string `"Infinity"` is still read. Lines that are already in the log are read as before.

**Test.** `AlteredValuesTest.aNumberThatWouldBecomeInfiniteIsRefused`.

**Cost.** None.
