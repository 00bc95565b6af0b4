# Lost races paused a sink for an hour

**Found by** reading the code of an earlier fix.

**How it showed.** After four lost races in a row, a sink rested for 68 minutes, though its rival was gone.

**Cause.** The pause had to outlast a rival's longest step, since nothing told whether that went on.

**Fix.** The rival shows a heartbeat, and the pause ends 15 s after the last. See [the design](../sinks-that-wait.md).

**Test.** `SinksTest.aSinkThatLosesRaceAfterRaceGoesOnOnceItsRivalIsGone`.

**Cost.** One commit every 3 s during a contested step.
