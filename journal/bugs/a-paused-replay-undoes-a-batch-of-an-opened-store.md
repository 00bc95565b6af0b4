# A paused replay undid a batch of an opened store

**Found by** a reading of the code, and then shown by a test.

**How it showed.** A restore was repeated into a store that had been opened. While it was paused, a server took a batch, which the replay's older batch then followed. Or a sync moved a source, whose position the replay then put back.

**Cause.** The check for batches of the store's own came before the replay, and the gate does not stop a process that has passed it once.

**Fix.** The replay notes how long the batch log is, and then checks again. It commits each batch or position only right after its own last one, and otherwise stops. To look at the gate in each commit would still leave a gap before that commit.

**Test.** `TakeoverTest.aPausedReplayPutsNoOlderBatchAfterOneThatAServerHasTaken` and `aPausedReplayResetsNoPositionThatASyncHasMoved`.

**Cost.** A replay also stops if a run on the restored store quarantines a record meanwhile. A repeat then goes on.
