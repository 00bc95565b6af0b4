# A replay quarantines a record that the old store published

**Found by** an independent trial of the operator's tools.

**How it showed.** A replayed store lacked a row. A run had failed after its automatic quarantine, and the next version had expired.

**Cause.** Without that version, the replay guessed that the quarantine had counted.

**Fix.** A replay repeats the automatic quarantines that some kept version still has a record of. Those records may be lost with the input, so each version also lists the quarantines that did nothing. Only if neither can be read is a published quarantine taken to have counted.

**Test.** `ReplayDecisionsTest.aQuarantineWhoseRunDiedIsNotRepeatedOnceItsVersionHasExpired`.

**Cost.** A number in each version for each such quarantine. A replay with automatic quarantines reads all kept versions' manifests.
