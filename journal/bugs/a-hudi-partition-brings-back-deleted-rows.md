# A Hudi partition brought back deleted rows

**Found by** an independent trial of the latest repairs of ingestion, on a table that was laid out by hand.

**How it showed.** `submit trips/*` read the superseded files of `trips/chennai`, and a deleted row was published.

**Cause.** [The check for a table above](a-delta-lake-folder-brings-back-deleted-rows.md) climbs only `name=value` folders. By default Hudi names a partition by its value alone.

**Fix.** A folder that holds `.hoodie_partition_metadata` is refused. Delta Lake's random prefixes and Iceberg's layout for object stores have no such mark, and are still read if they are named directly.

**Test.** `JsonLinesTest.soIsAPartOfOne`, and the script of this name.

**Cost.** To send such a folder's files, one must name them.
