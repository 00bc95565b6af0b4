# A restore fails on a batch that was only pending

**Found by** an independent trial of the design.

**How it showed.** A pending poison record failed every restore.

**Cause.** The replay ran batches that the old store had not published.

**Fix.** A replay ends at the input that the old store had published, and [passes only an equal result](../replay-and-inventory.md).

**Test.** `ReplayDecisionsTest.aPoisonRecordThatWasOnlyPendingIsNotRun`.
