# Filters on an older Iceberg tag went wrong once a field was required or retyped

**Found by** an independent trial of the connectors.

**How it showed.** In pyiceberg, `note is null` found nothing on an older tag after `note` had become required. After a `long` had become a `double`, no filter on it matched there. Spark was right.

**Cause.** pyiceberg binds a filter to the newest schema. The sink had made an optional id required, which Iceberg's rules forbid. A retyped column needs a new id, which older files lack.

**Fix.** A column that has been optional stays so.

**The retyped column is still open.** Its table follows the specification. Removing the older tags would take from Spark's users what they read rightly, and refusing the deployment would stop sound jobs.

A second attempt found the cause wholly in the reader. In a table that pyiceberg 0.11.1 wrote itself, `cents > 5` on a tag gave one row, and none once pyiceberg had dropped that column and added it again. Its `ArrowScan` binds to `table_metadata.schema()`. To keep the id under another type breaks the specification, and the older files' bounds. To add the new id to the older files needs a conversion, which the job does not give. To move the old table aside would take its grants and its users' tags along, and is not atomic.

**Test.** `IcebergSinkIT.aFieldThatWasOptionalStaysSoForTheOlderTags`. The open half has a script in `qa/defects/sinks`.

**Cost.** None.
