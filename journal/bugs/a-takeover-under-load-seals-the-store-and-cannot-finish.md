# A takeover under load seals the store and cannot finish

**Found by** an independent trial of the operator's tools.

**How it showed.** A move to other partitions sealed the old store, and then lacked the files of a batch.

**Cause.** The old store's clean-up went on between the two catch-ups.

**Fix.** A replay, and the whole of a takeover, pin the old store's batches. A pin dies with its command, so a sealed store also cleans nothing until it has a successor. A store of an earlier format gets no pin.

**Test.** `TakeoverTest.aBatchThatIsPublishedBetweenTheCatchUpsKeepsItsFiles` and `aSealedStoreKeepsItsBatchesUntilItHasASuccessor`.

**Cost.** The old store keeps its versions and batches meanwhile.
