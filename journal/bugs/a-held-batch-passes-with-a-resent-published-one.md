# A held batch passed together with a published one that a salvage sent again

**Found by** an independent trial of [the fix for held batches](a-salvage-publishes-a-batch-that-a-check-holds.md).

**How it showed.** The backup had 500 rows. A published batch added 500, whose input file was lost, and a held one deleted 400. The steps sent both again for one run, which compared 600 rows with 500, and published them.

**Cause.** The run for the checks came right after the records, and not after all that had been published. And [the salvaged sizes](small-losses-start-again-after-a-salvage.md) lacked that of the newest version itself.

**Fix.** The run comes before the first pending batch, and the sizes include the newest version's. So a check now also holds records that are too few.
If a source has batches to send on both sides, the run stays after the records, since a salvaged position has only two points. The sizes then guard it.

**Test.** `SalvageStepsTest.theChecksKnowTheRowsThatTheRecordsLack`.

**Cost.** A salvage that has lost many records may need an approval.
