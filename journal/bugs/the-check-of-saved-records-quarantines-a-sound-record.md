# The check of saved records blamed a sound record

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** A function emitted 300 rows that shared a record with a costly constructor, and exceeded its budget.

**Cause.** The check calls that constructor for each row, within the record's time.

**Fix.** The watchdog refunds that time, as it does for copies.

**Test.** `SharedRowsTest.theTimeOfTheCheckIsNotChargedToItsRecord`.

**Cost.** The budget does not stop a constructor that loops only when it is read back.
