# `USING` lost its merged column

**Found by** an independent trial of views in SQL.

**How it showed.** A second `FULL JOIN … USING` lost matches, and `SELECT a, b, *` over `USING` lost two columns. The merged column was refused in `WHERE`.

**Cause.** Calcite takes the first table's column, and reorders a star from the start of the list.

**Fix.** `Joins` and `Binder` write out `USING`, `NATURAL` and stars before Calcite sees them. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
