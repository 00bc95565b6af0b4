# Crafted Parquet files passed by their charge

**Found by** an independent trial of the fix that charges pages.

**How it showed.** Three files, of 202 bytes to 2 MB, each got 500 with an `OutOfMemoryError`.

**Cause.** The dictionary of a repeated column of no values was read but not charged. A header of two kinds was charged as one and read as the other. The statistics in a header were kept, uncharged, for each column.

**Fix.** The first two are refused, and statistics are dropped as a header is read.

**Test.** `ParquetHeadersTest`, `ParquetTest.aRepeatedColumnOfNoValuesIsRefused`.

**Cost.** No format changed. Time was not measured apart from [all fixes together](../cost-of-the-fixes.md).
