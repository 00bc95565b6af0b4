# An order value of pandas was refused from ten million on

**Found by** an independent trial of ordinary files.

**How it showed.** Epoch seconds in a `DOUBLE` column were called no whole number.

**Cause.** Java prints such a double as `1.76E9`, and an order took only `7.0`.

**Fix.** It is read by the rules of a `long` field.

**Test.** `MisreadParquetTest.anOrderValueMayBeALargeDouble`.

**Cost.** None.
