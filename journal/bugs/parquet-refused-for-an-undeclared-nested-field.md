# Parquet was refused for an undeclared nested field

**Found by** an independent trial of sending data.

**How it showed.** A struct with a binary field that the input does not declare gave "row 1 is not valid UTF-8".

**Cause.** Only the columns at the top were filtered.

**Fix.** A record's undeclared fields are left out at every level.

**Test.** `ParquetTest.aRecordTakesItsFieldsFromAMapOrAStructAndNoOthers`.

**Cost.** None.
