# A paused restore wakes and deletes the restored store's input

**Found by** an independent trial of earlier leads.

**How it showed.** A restore slept through its own repeat, and then deleted a confirmed batch.

**Cause.** It had seen no store in the target, and deleted all that its source lacked.

**Fix.** A restore leaves such files to clean-up.

**Test.** `RestoreTest.aRestoreThatSleptThroughItsRepeatDeletesNoBatch`.
