# A corrected name mapping never reached the input

**Found by** an independent trial of lake sources.

**How it showed.** An imported column that read as null stayed so after the table's mapping got its spelling.

**Cause.** The position's digest of the columns lacked the mapping.

**Fix.** The position has a digest of the mapping of the columns that are read, and a change takes all rows again. A change for the key asks for a reload, since the old keys can no longer be read. A table's first mapping changes nothing, because no file that needed it could be read before.

**Test.** `IcebergSourceIT.aPartitionsValueBeatsAnImportedColumnAndACorrectedMappingIsRead`.

**Cost.** A table with a mapping is read again once after the upgrade.
