# A poison record failed the repair of a job that cannot be loaded

**Found by** an independent trial of [the fix that caused it](one-failed-load-hides-the-live-job.md).

**How it showed.** The live job's `define` threw for good, and a repaired job was deployed. A pending record was poison to it, and `run` failed the deployment.
The store fell back on the job that cannot be loaded, so `quarantine`, `submit` and `run` were all refused.

**Cause.** Since that fix, `run` builds the new job beside a live one that cannot be loaded, and the job's failure ends such a build's deployment. Before, it was a plain run.

**Fix.** While the live job cannot be loaded, a `run` whose build fails leaves the deployment waiting, and names the `quarantine` command again.

**Test.** `LiveJobTest.aPoisonRecordDoesNotEndItsReplacement`.

**Cost.** An unsound deployment is marked as failed only by a run that can load the live job.

**The rest.** That left `submit` refused, so no batch could correct the record, and a server's build still ended the deployment. Now one rule covers both: a deployment whose code fails while the live job cannot be loaded waits for input.
Batches then need only the new job's checks. A server builds again, with the pending batches, only when another has come, so it does not repeat a failing build without end.

We considered giving up the live job for good at that point, which would let a brief outage and a bad deployment stop a sound job. The price of the rule is that a live job which does return may read lines that its checks would have refused. Its checks apply again from the moment it loads.
About 40 lines. The test is `LiveJobTest.aBatchMayCorrectTheRecordOnWhichAServersBuildOfThatReplacementFailed`.
