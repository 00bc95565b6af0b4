# A paused machine's clock hid a delete

**Found by** an independent trial of the known limits.

**How it showed.** The source passed a removed tombstone, since its clock had stood still.

**Cause.** Only that clock measured the lag.

**Fix.** The messages' times measure it too, against the last look or the newest earlier message.

**Test.** `TombstoneGuardTest.messagesShowALagThatOurClockMissesUnlessTheirProducerWasAheadBefore`.
