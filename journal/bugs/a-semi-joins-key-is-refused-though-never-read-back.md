# A semi join's key was refused, though it is never read back

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** A key whose constructor hashes its field stopped every run.

**Cause.** The right side of a semi or anti join was sent like a reducer's rows, with the check of saved records.

**Fix.** It is sent without the check.

**Test.** `SharedRowsTest.soMayThatOfASemiOrAntiJoin`.

**Cost.** None.
