# `LIKE` and `CONCAT` differed from PostgreSQL

**Found by** the comparison with PostgreSQL.

**How it showed.** `LIKE 'a\_b'` looked for a backslash, and `CONCAT` made `true` of a condition where PostgreSQL makes `t`.

**Cause.** They followed DuckDB, which was the only oracle.

**Fix.** `Scalars` follows PostgreSQL. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
