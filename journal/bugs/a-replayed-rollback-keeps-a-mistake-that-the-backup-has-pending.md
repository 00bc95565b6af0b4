# A replayed rollback kept a mistake that the backup had pending

**Found by** an independent trial of the operator's tools.

**How it showed.** A wrong snapshot came during a run, and a backup was made before that run ended. The original was rolled back. After a restore by the runbook, the repeated rollback undid nothing, and what the snapshot had deleted stayed lost.

**Cause.** The runbook assumed that a run can end after any batch. But the copy had the last good batch and the snapshot both pending, and one run published the two.

**Fix.** The fault was in the procedure, so the runbook changed and the code did not. The operator compares input versions, and if need be rolls back further and sends the good batches again under new ids. That is now [done first of all](a-replayed-rollback-after-a-cutover-drops-a-field-of-the-good-batches.md).

**Test.** The script of this name. The trial's own followed the old step, and still fails. This one follows the new step, and no longer counts a refusal as a pass.

**Cost.** The producer must still have the batches that were pending in the backup. A `rollback` that names a batch would spare that, but is a new feature.
