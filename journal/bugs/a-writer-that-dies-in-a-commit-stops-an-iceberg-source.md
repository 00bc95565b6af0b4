# A writer that died in a commit stopped an Iceberg source for good

**Found by** an independent trial of lake sources.

**How it showed.** After Spark was killed, the source said that the table belongs to a catalog.

**Cause.** A Hadoop catalog first writes `UUID.metadata.json`. One UUID in 43 starts with eight digits, and so looked like a catalog's `00001-UUID.metadata.json`.

**Fix.** A bare UUID is no catalog's name.

**Test.** `IcebergSourceIT.theFileOfAnUnfinishedCommitIsNoCatalogs`.

**Cost.** None.
