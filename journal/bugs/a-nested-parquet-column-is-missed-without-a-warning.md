# A nested Parquet column was missed without a warning

**Found by** an independent trial of ordinary files.

**How it showed.** `address.zip_code` for the field `zipCode` gave null in every row.

**Cause.** Only the top names were compared with the record.

**Fix.** Each group is compared with its record when its first value is read.

**Test.** `MisreadParquetTest.aMissingOptionalColumnIsReportedAtAnyDepth`.

**Cost.** None.
