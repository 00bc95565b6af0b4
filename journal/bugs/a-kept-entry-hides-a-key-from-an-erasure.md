# A kept entry hid a key from an erasure

**Found by** an independent trial of [the fix for the version log](an-erased-key-stays-in-the-version-log.md).

**How it showed.** Version 32 deleted a hot key. A server published one more version between the clean-up and the full run. The key stayed in the version log after all four steps, and no reason said `NOT erased`. One version later it did.

**Cause.** The run warned only if its epoch had an expired entry. The last step expires the others, which then stay just as long.

**Fix.** It warns once any version of the store has expired.

**Test.** `RandomErasureTest.aKeptEntryThatNamesAHotKeyIsReportedThoughItBeginsItsEpoch`.

**Cost.** A full run that is meant only as a repair says `NOT erased` more often: whenever its epoch quotes a key that is no longer hot.
