# A replayed rollback after a cutover dropped a field of the good batches

**Found by** an independent trial of the runbook's restore.

**How it showed.** The backup had good batches and a mistake pending. A restore by the runbook sent the good ones again after the rollback, to a job that had gone live in between and lacked one of their fields.

**Cause.** [That step](a-replayed-rollback-keeps-a-mistake-that-the-backup-has-pending.md) moved batches behind a deployment, and their order decides which fields are kept.

**Fix.** The fault was in the procedure, so only the runbook changed. The pending batches are undone and sent again first of all, with a run after the last good one. That gives the copy the version which the original had, and every later step stays at its place.

**Test.** The script of this name. It reads the runbook, and takes the old steps, and fails, if the new one is not there.

**Cost.** The producer must still have all batches that were pending in the backup, the mistake too.
