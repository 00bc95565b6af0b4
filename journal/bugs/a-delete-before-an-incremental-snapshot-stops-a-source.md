# A delete before an incremental snapshot stopped a sound source

**Found by** an independent trial of the fixes to the Kafka source.

**How it showed.** A table joined a running connector, and a row with a 0 in its key was deleted before the snapshot reached it.

**Cause.** `RowHistory` took the unseen key for one that Debezium makes up under another identity.

**Fix.** A nullable column's old value shows the full identity, so such a delete passes. Without one it still stops, since an index as the identity sends the same bytes.

**Test.** `RowHistoryTest.aNullableColumnsOldValueShowsThatAKeyIsNotMadeUp`.
