# A Parquet export of large rows exhausted the heap

**Found by** an independent trial of the clients.

**How it showed.** One export of 100 rows of 12 MB gave a server of 2 GB an `OutOfMemoryError`. JSON Lines were whole.

**Cause.** The size of a row group was looked at only every 64 rows. The library also holds the least and greatest value of each column of each group, whole, until it writes the footer.

**Fix.** The size is checked after every row of 256 KiB or more. From the first such row on, a file's row groups have no statistics.

**Test.** `ExportTest.largeRowsMakeSmallRowGroupsWithoutStatistics`.

**Cost.** A reader cannot skip those row groups by their least and greatest values.
