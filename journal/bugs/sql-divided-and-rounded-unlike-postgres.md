# SQL divided and rounded unlike PostgreSQL

**Found by** an independent trial of views in SQL.

**How it showed.** Hours from `EXTRACT(EPOCH …) / 3600` lost their fraction, as did `SUM(cents) / 100`. `FLOOR(0.3 / 0.1)` was 2, and a mean of 2.5 cast to an integer was 2.

**Cause.** Those values are `NUMERIC` in PostgreSQL, and were integers or doubles here.

**Fix.** `EPOCH` is a decimal. `Width` follows the type that PostgreSQL gives each number, and picks the division and the rounding. Decimals are divided exactly, and rounded to a double once. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
