# A replay without versions kept lapsed order values

**Found by** the author of the fix for replays with versions.

**How it showed.** An order was removed and added again, and the old store published a line with a lower value. It then lost its version log, and the restored store dropped that line.

**Cause.** Only the versions' notes said where values had lapsed.

**Fix.** The retention log has [a copy of these notes](../replay-notes.md), which a replay reads if the versions are lost or older.

**Test.** `ReplayedOrderTest.theValuesAreDroppedEvenIfTheOldStoreHasLostItsVersions` and `withoutVersionsAPendingRollbackHasTheLapsesOfItsTarget`.

**Cost.** An optional field of format 7. A store with such notes reads the retention log once more for each version.
