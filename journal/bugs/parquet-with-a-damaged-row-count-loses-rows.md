# Parquet with a damaged row count lost rows

**Found by** an independent trial of the clients and connectors.

**How it showed.** After one flipped bit in the footer, 488 of 1,000 rows were accepted.

**Cause.** A footer has no checksum, and only the row group's count was read.

**Fix.** The counts of the file, its row groups and their columns must agree.

**Test.** `ParquetTest.aFooterThatDisagreesOnTheRowsIsRefused`.

**Cost.** None.
