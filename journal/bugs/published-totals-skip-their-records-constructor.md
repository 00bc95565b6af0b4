# Published totals skipped their record's constructor

**Found by** an independent trial of the core engine.

**How it showed.** A table had rows that its record cannot hold, unless a filter stood before it.

**Cause.** The totals' saved bytes were the table, and were never decoded.

**Fix.** That plan needs a proof from `FieldTracer` that the constructors and accessors only move fields.

**Test.** `TotalsTest.publishedTotalsPassThroughTheirRecordsConstructor`.

**Cost.** Totals with any code in their record, even a check, are saved twice and get no top-k pushdown.
