# SQL outside the manual was accepted and misread

**Found by** an independent trial of views in SQL.

**How it showed.** `OVERLAPS` counted periods that only touch, `paid ISNULL` was an alias, `(y, m) >= ALL` compared column by column, and an interval of a microsecond was zero.

**Cause.** Calcite parsed and rewrote these before anything of ours saw them.

**Fix.** The parser's grammar is the manual's list, and each of these is refused with its line. See [our own parser](../sql-parser.md).

**Test.** `RefusalsTest`.
