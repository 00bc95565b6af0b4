# A plain `data` folder was taken for an Iceberg table's

**Found by** an independent trial of the latest repairs of ingestion.

**How it showed.** `delivery/data` was refused, because `delivery/metadata` held `pages.jsonl.metadata.json`.

**Cause.** [The check](a-delta-lake-folder-brings-back-deleted-rows.md) took any name that ends in `.metadata.json` for Iceberg's.

**Fix.** Only Iceberg's own names count: `v1`, or a sequence number and a UUID, before that ending, compressed or not.

**Test.** `JsonLinesTest.soIsAPartOfOne`, and the script of this name.

**Cost.** A table whose writer names its metadata otherwise is not recognized.
