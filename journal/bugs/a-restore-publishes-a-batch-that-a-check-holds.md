# A restore publishes a batch that a check holds

**Found by** an independent trial of the design.

**How it showed.** After a deployment, the restored store showed 10 rows, where the old one showed 100 and held the loss.

**Cause.** The replay published all accepted batches, and approved any hold.

**Fix.** A replay ends at the input that the old store had published, and [passes only an equal result](../replay-and-inventory.md).

**Test.** `ReplayDecisionsTest.aHeldBatchStaysHeldUnderANewJob`.
