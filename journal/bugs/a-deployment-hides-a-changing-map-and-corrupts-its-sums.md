# A deployment hid a changing map, and corrupted its sums

**Found by** an independent trial of the core engine.

**How it showed.** An offer counted 100 until it ended, and then 1. After a deployment that only added a table, its retraction passed, and the sum stayed 99 too high.

**Cause.** A backfill mapped the input again and saved new hashes for its records, but kept the steps that the old rows had fed.

**Fix.** The state keeps a digest of all that each input has sent to each channel (`SentRows`). If a backfill finds another for a step that it keeps, it makes a full run, whose reason says why. The records' own hashes cannot be compared, since they cover rows for steps that may be gone. A hash for each record and module would grow the state, and to rebuild all that the input feeds would end most reuse.

**Test.** `ModulesTest.stateThatAChangedMapHasFedIsNotKept`.

**Cost.** A note of about 20 bytes for each channel that an input feeds. A non-deterministic job pays for a backfill and a full run.
