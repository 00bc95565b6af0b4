# A restart during Debezium's snapshot needed an operator

**Found by** reading the code.

**How it showed.** Debezium begins its snapshot anew, and the source stopped there although no row had gone.

**Cause.** A later snapshot does not say what was deleted before it.

**Fix.** `SnapshotProof` counts the earlier rows that the new snapshot shows, and stops at its end only if some are missing. Until then, versions may still have those rows.

**Test.** `RowHistoryTest.aSnapshotThatBeginsAgainMustShowEachEarlierRow`, and `DebeziumIT.ordinaryChangesNeverStopTheSource`.
