# Older Iceberg tags matched no filter after a new field

**Found by** an independent trial of the sinks.

**How it showed.** pyiceberg found no row of `v1` under any filter.

**Cause.** A changed table gave every field a new id.

**Fix.** A field keeps the id that it has had under its name and type.

**Test.** `IcebergSinkIT.fieldsKeepTheirIdsAndADroppedTableItsTags`.
