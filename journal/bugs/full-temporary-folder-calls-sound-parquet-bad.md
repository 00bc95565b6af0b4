# A full temporary folder called sound Parquet bad

**Found by** an independent trial of sending data.

**How it showed.** A server whose temporary folder was full answered 400, "Fix that file", and the client tried no other.

**Cause.** A failed write of the copy was an `IOException` like a failed read of the data.

**Fix.** `TemporaryCopy` fails as `UNAVAILABLE`.

**Test.** `ParquetTest.aTemporaryFolderThatFailsIsNoFaultOfTheFile`.

**Cost.** None.
