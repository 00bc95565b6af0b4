# A comma bound as tightly as a join

**Found by** an independent trial of views in SQL.

**How it showed.** `FROM rates, sales RIGHT JOIN shops` had nulls for `rates`.

**Cause.** Calcite reads commas and joins at one level.

**Fix.** `QueryParser` reads the joins between two commas first. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
