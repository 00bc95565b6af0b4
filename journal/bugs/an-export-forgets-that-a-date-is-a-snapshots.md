# An export forgot that a date was a snapshot's

**Found by** the author of [snapshots' dates](../snapshot-dates.md).

**How it showed.** A store that was loaded from an export dropped a lesser number, where the original refused it.

**Cause.** The export wrote such a date as an ordinary delete.

**Fix.** The delete has `"_deltaforge_snapshot":true`, which gives its key the snapshot's mark, and its batch notes the highest such number. A salvage writes the same, and no longer lists those keys as lost.

**Test.** `SnapshotDatesTest.aDoubtOutlastsAnExport`, and `RandomOrdersTest`.
