# A repeated replay keeps a source that was removed

**Found by** an independent trial of the operator's tools.

**How it showed.** A source that the old store removed between two catch-ups stayed in the new one.

**Cause.** What the first catch-up had brought was taken for the new store's own change.

**Fix.** The registry keeps what the old store had at the last catch-up, in the same commit.

**Test.** `TakeoverTest.aRepeatedCatchUpDropsTheSourcesThatTheOldStoreHasRemoved`.

**Cost.** None.
