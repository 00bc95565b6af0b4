# New fields used up a PostgreSQL table's columns

**Found by** an independent trial of the newest fixes.

**How it showed.** The eighth new field at the front of 200 stopped the sink for good. No release had this bug.

**Cause.** A column moves by being dropped and added, and PostgreSQL counts dropped ones toward its 1,600.

**Fix.** Columns move only within the first 800 numbers.

**Test.** `PostgresSinkIT.aNewFieldComesLastOnceDroppedColumnsHaveUsedUpTheirNumbers`.

**Cost.** Beyond those, a new column comes last.
