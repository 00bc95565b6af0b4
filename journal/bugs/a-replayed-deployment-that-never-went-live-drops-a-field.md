# A replayed deployment that had never gone live dropped a field

**Found by** an independent trial of the operator's tools.

**How it showed.** A job that lacked a field was deployed by mistake, and superseded before it went live. A restore by the runbook made it live, so the batches in between lost that field, and their ids were spent.

**Cause.** [An earlier fix](a-restore-by-the-runbook-drops-a-field-for-good.md) had the runbook say to `run` after each `deploy`.

**Fix.** Only the procedure changed: a job is made live at the place of its cutover, if it had one.

**Test.** The script of this name, which follows the runbook's words. The trial's own followed the old ones, and still fails.

**Cost.** The operator must know when each job went live. The original's `deployments` says so, if it can still be read.
