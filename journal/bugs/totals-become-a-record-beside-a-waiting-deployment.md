# Totals became a record beside a waiting deployment

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** While a waiting job read a column in a second type, a row of totals was accepted.

**Cause.** Such a column was not added up.

**Fix.** It is added up like any other.

**Test.** `WaitingJobTest.totalsAreRefusedInAColumnThatTheJobsReadInTwoTypes`.

**Cost.** None.

**Since then,** totals are [no longer looked for](../doubtful-csv.md#what-was-given-up), and that test is gone.
