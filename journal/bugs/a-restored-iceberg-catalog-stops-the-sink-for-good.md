# A restored Iceberg catalog stopped the sink for good

**Found by** an independent trial of the journal's leads.

**How it showed.** A catalog that was put back by 20 versions named deleted files, and the sink gave a raw exception.

**Cause.** The sink had the catalog keep only 16 metadata files.

**Fix.** The catalog keeps those of all kept versions. For an older copy the sink names the table, and says to register or drop it. It does neither itself, since only the lost file told whose the table is.

**Test.** `IcebergSinkIT.aCatalogThatIsRestoredToAKeptVersionGoesOn`, and the test after it.

**Cost.** 112 metadata files for each table, by default.
