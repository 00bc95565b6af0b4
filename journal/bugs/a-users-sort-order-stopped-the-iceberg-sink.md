# A user's sort order stopped the Iceberg sink

**Found by** an independent trial of the sinks.

**How it showed.** Once the sorted column was retyped, each try failed with Iceberg's `ValidationException`. A partitioning did the same. The step was decided, so no later deployment helped.

**Cause.** A table's default sort order and partitioning must name columns of its schema.

**Fix.** The commit that drops such a column makes the table unsorted, or unpartitioned. The sink's files never followed either.

**Test.** `IcebergSinkIT.aUsersSortOrderOrPartitioningGoesWithItsColumn`.

**Cost.** None.
