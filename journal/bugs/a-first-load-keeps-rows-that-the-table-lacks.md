# A first load kept rows that the table lacks

**Found by** an independent trial of lake sources, and one of the connectors.

**How it showed.** An input that exports had filled got a source of the same table. Rows that had left the table stayed for good, in a healthy store. Iceberg, Delta and chained tables all did that.

**Cause.** Only a reload was a snapshot. A first load was a batch of upserts, whatever the input held.

**Fix.** `Intake.checkMayBegin` asks for `--reload` if the input may have records. A silent snapshot would delete another writer's records. Two tables may still share an input, by consent, since a reload's own advice leads there.

**Test.** `LakeSourceContract.aFirstLoadIntoAnInputWithRecordsAsksForAReload`, `SourceRewindTest.aTablesFirstLoadIntoAnInputWithRecordsAsksForAReload`.

**Cost.** One more command for such a source.
