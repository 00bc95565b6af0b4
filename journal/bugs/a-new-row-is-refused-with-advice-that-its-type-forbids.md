# A new row was refused with advice that its type forbade

**Found by** an independent trial of the fixes to snapshots and previews.

**How it showed.** A dump deleted a row with its own `long version`. Its next line was refused as in doubt, and so was the null that the refusal advised.

**Cause.** The advice assumed that the record does not require its order field.

**Fix.** The refusal names the next snapshot, so such a row waits for that. A delete with a null cannot end the doubt, since it looks like a rollback's line.

**Test.** `SnapshotDatesTest.aRecordThatRequiresItsCounterHasAWayOutOfDoubt`.
