# Small losses started to add up anew after a salvage

**Found by** the author of [the fix for held batches](a-salvage-publishes-a-batch-that-a-check-holds.md).

**How it showed.** A table had 2 rows in the backup, then 4, then 3. A pending batch left 2, which `shrinksAtMost(0.34)` holds. The restored store compared with 3, and published it.

**Cause.** The largest recent sizes are a note of the old store's state, and no batch brings that.

**Fix.** The salvage writes them to `salvaged-sizes`, and the version that takes its first batch counts them. They then count for a further 24 hours, which can only hold more. The file lies outside `logs`, where `repair` would take its loss for that of a list.

**Test.** `SalvageStepsTest.smallLossesSinceTheBackupStillAddUp`.

**Cost.** A run looks for that file once for each `shrinksAtMost`.
