# A restored Delta table at the same version was not read

**Found by** an independent trial of earlier leads.

**How it showed.** A table was restored from a copy, and its writer repeated the lost commit with other rows. The input kept the undone rows, in a healthy store.

**Cause.** An equal version number was taken for an equal snapshot, to spare each poll the listing.

**Fix.** The listing is spared only while the commit's file is the one that this source has last seen.

**Test.** `DeltaSourceIT.aLogThatUsesItsNumbersAgainNeedsAReload`.

**Cost.** One more look at a file for each poll, and one listing of the table for each new process.
