# Overlapping runs starved a deployment

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** With three loops of `run STORE`, a server's build did not go live.

**Cause.** Runs that were under way published past the claim of the cutover, and that ended the others' wait.

**Fix.** A run that has begun to wait goes on until the deployment or its build ends, or for about ten minutes.

**Test.** `LiveJobTest.itGoesOnWaitingThoughRunsThatBeganEarlierPublish`.

**Cost.** If a build starts again just after a try at the cutover, a run can wait those ten minutes in vain.
