# A snapshot deleted a batch that was accepted while its guard looked

**Found by** an independent trial of sending data.

**How it showed.** A batch of 200,000 records was acknowledged as number 2, and an unconfirmed snapshot as number 3 deleted them all.

**Cause.** The guard looked before the snapshot had its place in the log, and the commit had no condition.

**Fix.** A batch may have a `Precondition`, which the commit asks at the place that it is about to give. The verdict on a snapshot holds while the lines that came since are too few to change it. Otherwise the guard looks again.

**Test.** `SnapshotTest.snapshotIsJudgedAtItsPlaceInTheLog`.

**Cost.** After 20 looks that were all overtaken, the snapshot fails with `UNAVAILABLE`. The files of one that is refused only at the commit stay until clean-up, like those of any upload that was cut off.
