# Spark found no row by its UUID in the Iceberg sink's table

**Found by** an independent trial of the connectors.

**How it showed.** `WHERE id = '…'` on a UUID column found 0 of 10 rows.

**Cause.** Parquet orders a UUID's bounds as unsigned, and Iceberg's Java reader compares them as signed. That fault is Iceberg's.

**Fix.** UUID columns get no statistics. Rows lie in the order of a hash, so those bounds skipped nothing.

**Test.** `IcebergFolderIT.aUuidColumnHasNoBoundsThatIcebergWouldMisread`.

**Cost.** None.
