# A quoted default turned numbers and times into text

**Found by** an independent trial of views in SQL.

**How it showed.** `ORDER BY COALESCE(price, '0')` put 95 above 120.

**Cause.** Calcite's common type of a text and a number is text, also in a `UNION`.

**Fix.** `Dialect.Coercion` gives the text the other type. A column of text is then refused, and so is a constant that does not parse. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
