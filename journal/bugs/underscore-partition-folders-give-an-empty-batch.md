# Partition folders that start with `_` gave an empty batch

**Found by** an independent trial of the clients and connectors.

**How it showed.** A batch that Spark wrote with `partitionBy("__deleted")` was accepted without any of its records.

**Cause.** Every name that starts with `_` was skipped, so the check of partition folders never saw the files.

**Fix.** As in Spark, a name with `=` is data.

**Test.** `ParquetTest.aPartitionWhoseColumnStartsWithAnUnderscoreIsRead`.

**Cost.** None. Such a batch that was accepted empty must be sent under a new id.
