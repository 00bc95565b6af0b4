# Parquet files that were joined, or whose footer had a flipped name, lost rows

**Found by** an independent trial of sending data, as a lead.

**How it showed.** Two files of one layout, joined by `cat`, gave only the rows of the first. One flipped bit in the name `deleted` made upserts of a file's deletes.

**Cause.** The last footer's offsets lead into the first file. A footer has no checksum, and an unknown column is not read.

**Fix.** If the footer leaves bytes unexplained, as many at the start are searched for the seam of two files. A column that a row group names must be in the schema. No fix is possible for a flipped value in a page without a checksum; checksums that are there were already checked.

**Test.** `ParquetTest.filesThatWereJoinedAreRefused` and `aFooterThatHasLostAColumnsNameIsRefused`.

**Cost.** As many more bytes are read as a file has of indexes. Not measured.
