# A clock that was seconds behind stopped a Kafka source for good

**Found by** an independent trial of the connectors.

**How it showed.** After a failover, the source lost its position at a transaction's marker.

**Cause.** Any negative lag counted as late, and that was saved.

**Fix.** A lag may be half the retention either way, and a stop for the lag is not saved. A marker is no gap.

**Test.** `TombstoneGuardTest.aClockStopsTheSourceOnlyWhileItIsFarOff` and `aSavedTimeThatTheMessagesDisproveIsNotWaitedFor`.
