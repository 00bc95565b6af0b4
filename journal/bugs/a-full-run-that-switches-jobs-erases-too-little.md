# A full run that switched jobs erased too little, and did not say so

**Found by** an independent trial of the erasing steps.

**How it showed.** A deployment waited when `run --mode full` came, without a server. After all four steps, `deployments` still printed the deleted value on which an earlier build had failed. No reason said `NOT erased`.

**Cause.** That run is the cutover, which passes by the erasure of what lies outside the versions' files.

**Fix.** Its reason says `NOT erased`, so the steps are taken again. To erase within the cutover would end the same way, since its own lease is an obstacle.

**Test.** `RandomErasureTest.aFullRunThatSwitchesJobsTakesASecondRound`.
