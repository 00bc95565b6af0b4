# A job that had grown by small batches never turned to a full run

**Found by** the author of the guard against fan-out.

**How it showed.** After twenty small batches of sales, a change of all rates stayed incremental, although it cost more than a full run.

**Cause.** The cost of a full run was known only from the last one, and only for input of about that size.

**Fix.** `FanOutGuard` also sums what incremental runs do for the records that they insert, and goes by that once the last full run says nothing.

**Test.** `FanOutTest.soItDoesInAJobThatHasOnlyGrownBySmallBatches`.

**Cost.** One more small note in a version's state. A store that has grown already needs one full run, or a third more input.
