# A cast with two colons took the whole expression before it

**Found by** an independent trial of views in SQL.

**How it showed.** `a / b::FLOAT` published 0 for 1 and 2.

**Cause.** Calcite's Babel parser reduces all that it has read before it casts.

**Fix.** `ValueParser` binds `::` most tightly. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
