# A replayed rollback after a cutover drops a field of the good batches (open)

**Found by** an independent trial of the runbook's restore.

**How it shows, and why.** If the backup has a mistake pending, the runbook sends the good batches again after the rollback. A job that went live in between may lack one of their fields. The step stays, since without it the mistake itself stays.

**Fix.** None has been tried yet. The runbook should make that rollback first, before any later deployment.

**Test.** The script of this name, which is expected to fail.
