# A forgotten deployment was reported as not made

**Found by** reading `Register.commit`, which applies a change again after `FORGOTTEN`.

**How it showed.** A commit's answer was lost, and the log dropped its entry before the writer looked. `deploy` said "Nothing was deployed", though it had been. Nothing counted twice: a deployment is a compare-and-set. By reading, approvals, pins and requests with revisions may be repeated too.

**Cause.** The repeated compare-and-set failed against its own successor.

**Fix.** The writer then looks for its deployment among those that the store remembers.

**Test.** `JobsTest.aDeploymentWhoseAnswerIsLostCountsOnceThoughTheLogHasDroppedIt`.

**Cost.** One read after a lost race.
