# A change of fields had an equal snapshot refused

**Found by** an independent trial of the known limits.

**How it showed.** After a cancelled preview, a snapshot with an older copy of an equal record needed `--reset-order`.

**Cause.** The guard compared fingerprints of two schema versions.

**Fix.** Before it refuses, it [compares again in the live job's fields](../live-fields.md).

**Test.** `LiveFieldsTest.aSnapshotMayRepeatARecordAtALesserValue`.

**Cost.** A second pass, only for a snapshot that the first would refuse.
