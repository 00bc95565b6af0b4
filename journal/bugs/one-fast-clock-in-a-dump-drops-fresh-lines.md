# One fast clock in a dump had fresh lines of other keys dropped

**Found by** an independent trial of the fixes to snapshots and previews.

**How it showed.** One row of a dump was 8 hours ahead. Until then, every deleted key silently dropped its new lines.

**Cause.** [A snapshot dates its deletes](../snapshot-dates.md) by its newest line, and a line may be a day ahead.

**Fix.** The date is the newest time that has come, or else the oldest. The time of arrival was the other option, but it would drop lines from between the dump and its upload. Only a snapshot with such a row pays for one more pass over its index.

**Test.** `SnapshotDatesTest.aTimeThatIsYetToComeDatesNoDelete`.
