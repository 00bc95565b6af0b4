# A `FILTER` in `HAVING` read an alias

**Found by** an independent trial of views in SQL.

**How it showed.** With `LOWER(status) AS status`, `FILTER (WHERE status = 'Paid')` matched nothing.

**Cause.** Calcite expands aliases there.

**Fix.** `Names` qualifies every column, and takes an alias only where no column has the name. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
