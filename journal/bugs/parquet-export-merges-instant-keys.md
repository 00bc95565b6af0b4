# A Parquet export merged keys that differ below a microsecond

**Found by** an independent trial of the known wrong answers.

**How it showed.** Three rows with distinct `Instant` keys were exported under one key, with exit 0.

**Cause.** `ParquetColumns` cut every instant to microseconds, except in a map's key.

**Fix.** Any instant that does not fit fails the export, as a decimal does, and the message says what to do.

**Test.** `EverydayTypesTest.parquetRefusesToDropTheDigitsBelowAMicrosecond`, which replaces a test that asserted the loss.

**Cost.** Such a table must be exported as JSON Lines, or cut by its job.
