# A Parquet struct of binaries was decoded as Base64 into a map

**Found by** an independent trial of the clients and connectors.

**How it showed.** A `Map<String, byte[]>` got 24 other bytes for the 32 of a hexadecimal digest.

**Cause.** The fields of a struct had no declared type if it filled a map, so binary passed as text.

**Fix.** They have the type of the map's values.

**Test.** `ParquetTest.theBinariesOfAStructFillAMapAsTheyAre`.

**Cost.** None. Such records must be sent again under a new id; a repeat under the old one is a duplicate.
