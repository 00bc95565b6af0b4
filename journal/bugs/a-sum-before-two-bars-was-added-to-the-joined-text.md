# A sum before `||` was added to the joined text

**Found by** an independent trial of views in SQL.

**How it showed.** `yr + 1 || '01'` published 2128.

**Cause.** In Calcite `||` binds like `*`, and the constant `1 || '01'` was then cast to a number.

**Fix.** `ValueParser` has PostgreSQL's levels. Only a quoted constant becomes a number without a cast. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
