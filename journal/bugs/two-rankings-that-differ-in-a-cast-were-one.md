# Two rankings that differ in a cast were taken for one

**Found by** an independent trial of views in SQL.

**How it showed.** A rank by tenths repeated the rank by whole units.

**Cause.** Calcite compares windows by their text, which lacked a written cast's type.

**Fix.** The type is an operand of the cast. See [our own parser](../sql-parser.md).

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.
