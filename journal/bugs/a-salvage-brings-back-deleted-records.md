# A salvage brought back deleted records

**Found by** an independent trial of the operator's tools.

**How it showed.** With one lost record, the salvaged file had to go without `--snapshot`, and 40 of 40 records that had been deleted since the backup came back, unlisted.

**Cause.** The file had only the old store's records.

**Fix.** `ReadableRecords` also walks the restored store's keys, pending ones too, and writes a delete for each that the old store lacks. [The design](../salvage.md) has more.

**Test.** `RandomLostFilesTest` in `cli`, and `RestoreTest.aSalvageWritesDeletesAndTheRecordsAfterALostFile`.
