# Reads of an old version took all turns

**Found by** [pushing the limits](../pushing-the-limits.md).

**How it showed.** 90 clients looked keys up in a version that was 27,000 old. Two of three reads of the newest version got 429 meanwhile.

**Cause.** Each such lookup opens the delta of every later version, and holds one of the turns that all reads share. The index of such a table also listed each delta under each partition that it spans, which for 2,000 partitions would take 8 KB a version. And eight cached versions each kept their lists, at about 5 MB a table.

**Fix.** Reads that subtract over 256 deltas get a quarter of the turns, and 429 beyond that. `TableFiles` indexes only the base's segments, and filters the deltas for each read. The cache drops its longest lists once they pass an eighth of the heap.

**Test.** `OldReadsTest` and `ManyVersionsTest.theCachedListsOfOldVersionsSegmentsHaveABudget`. The index has no test of its size.

**Cost.** Such readers must retry sooner. A lookup in an old version passes once over the list of deltas.
