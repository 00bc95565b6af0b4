# A `serve` that failed changed what is kept

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** `serve --keep 1` failed on a port that was taken, and the next plain `run` expired all but one version.

**Cause.** [The options were saved](clean-through-a-server-ignores-its-keep.md) before the server listened.

**Fix.** They are saved after.

**Test.** `RetentionTest.everyCleanUpKeepsWhatAServerWasToldUnlessItIsToldOtherwise`.

**Cost.** None.
