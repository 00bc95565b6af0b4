# A leader with an older `--keep` expired what the store was told to keep

**Found by** an independent trial of the documented limits.

**How it showed.** In a rolling restart from `--keep 2` to `--keep 100`, version 1 of 6 expired.

**Cause.** The leader cleaned by its own options, and then wrote them over the store's rule.

**Fix.** A server saves its options once, and every clean-up follows the store's rule. If a full disk prevents that at the start, `UnsavedRetention` applies them until they are saved, or until another server has saved its own.

**Test.** `RetentionTest.aRunningServerFollowsWhatALaterOneWasTold`.

**Cost.** The server that started last decides, even after it has stopped.
