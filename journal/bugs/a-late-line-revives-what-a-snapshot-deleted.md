# A late line revived what a snapshot had deleted

**Found by** an independent trial of the clients' record.

**How it showed.** Wednesday's dump lacked a key, and a line or a dump of Tuesday brought it back.

**Cause.** The key kept the order value of its old record.

**Fix.** [A snapshot dates its deletes](../snapshot-dates.md). If the values are numbers, a lesser line for such a key is refused.

**Test.** `SnapshotDatesTest`, and `RandomOrdersTest`.
