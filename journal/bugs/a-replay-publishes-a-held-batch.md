# A replay publishes a held batch

**Found by** an independent trial of the operator's tools.

**How it showed.** A table grew, and the loss of that growth was held. The restored store took both at once, and passed.

**Cause.** Published and pending batches became one backlog, without the old store's sizes.

**Fix.** A replay ends at the input that the old store had published, and [passes only an equal result](../replay-and-inventory.md). A pending rollback stays one.

**Test.** `ReplayDecisionsTest.aBatchIsJudgedByTheLargestSizeThatTheOldStoreSaw`.
