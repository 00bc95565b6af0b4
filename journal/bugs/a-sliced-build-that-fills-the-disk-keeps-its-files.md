# A sliced build that filled the disk kept its files

**Found by** an independent trial of the store's protocol.

**How it showed.** The disk stayed full after the build had given up, so the live job took no batch.

**Cause.** `OpenDrafts.abandon` did nothing once the folder's number was published, since clean-up may then have taken the marker `sealed`.

**Fix.** Clean-up spares a branch that has a lease, and an ended lease never returns. So a lease that is confirmed after the look at the markers proves them whole.

**Test.** `SlicedRunsTest.aBuildThatFillsTheDiskFreesItAtOnceThoughTheOldJobHasPublished`.

**Cost.** None.
