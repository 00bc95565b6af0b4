# A dropped table lost all its Iceberg tags

**Found by** an independent trial of the sinks.

**How it showed.** Joins by tag failed after one deployment lacked a table.

**Cause.** Emptying a table removed its tags.

**Fix.** They stay.

**Test.** `IcebergSinkIT.fieldsKeepTheirIdsAndADroppedTableItsTags`.
