# Lookups in an old version filled the server's heap

**Found by** an independent trial of the limits.

**How it showed.** 64 clients read a version that was 1,000 old, and a server with 300 MB ran out of heap.

**Cause.** Each read held a cursor, with its buffers, on the delta of every later version.

**Fix.** Beyond 128 segments in a partition, all but the 16 largest are [added up one at a time](../many-versions.md).

**Test.** `ManyVersionsTest.aLookupHoldsNoCursorForEachVersion`.

**Cost.** Such reads bypass the cache of blocks, and a long scan seeks in each delta once for each range of rows.
