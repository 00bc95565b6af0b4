# A lagging consumer's changes exhausted the heap

**Found by** an independent trial of reading and clients.

**How it showed.** A consumer came back within its limit, 5,500 versions behind. Each request for its changes ended a server of 512 MB.

**Cause.** The reader merged the deltas of all versions in between, and held a block of each.

**Fix.** Beyond 128 versions, `KeptVersions.deltas` gives none, and readers take the difference of the two tables. Each of those depends on at most 64 deltas. Sinks and table sources read the same way.

**Test.** `OldVersionsTest.theChangesOfALongLagOpenABoundedNumberOfFiles`.

**Cost.** After a longer lag, a reader also reads the segments that compaction rewrote meanwhile.
