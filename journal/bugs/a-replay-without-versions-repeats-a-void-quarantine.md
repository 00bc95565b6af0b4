# A replay without versions repeated a quarantine that had done nothing

**Found by** a reading of the code, and then shown by a test.

**How it showed.** A run died after its automatic quarantine, and the next one published the record. The store then lost its version log, and its replay quarantined that record.

**Cause.** Only the versions listed such quarantines, and without them the replay assumed that each had counted.

**Fix.** That list is in [a copy of these notes](../replay-notes.md). A replay without versions repeats only the quarantines that clean-up has passed, and clean-up updates the copy first.

**Test.** `ReplayDecisionsTest.aQuarantineWhoseRunDiedIsNotRepeatedOnceItsVersionHasExpired`.

**Cost.** None beyond that copy.
