# A poison record failed the repair of a job that cannot be loaded

**Partly open.** Nothing is lost.

**Found by** an independent trial of [the fix that caused it](one-failed-load-hides-the-live-job.md).

**How it showed.** The live job's `define` threw for good, and a repaired job was deployed. A pending record was poison to it, and `run` failed the deployment.
The store fell back on the job that cannot be loaded, so `quarantine`, `submit` and `run` were all refused.

**Cause.** Since that fix, `run` builds the new job beside a live one that cannot be loaded, and the job's failure ends such a build's deployment. Before, it was a plain run.

**Fix.** While the live job cannot be loaded, a `run` whose build fails leaves the deployment waiting, and names the `quarantine` command again.

**Test.** `LiveJobTest.aPoisonRecordDoesNotEndItsReplacement`.

**Cost.** An unsound deployment is marked as failed only by a run that can load the live job.

**Still open.** In the script of this name, `quarantine` and the second `run` now succeed. It is expected to fail because its `submit` between them is refused: that is the earlier fix's cost, since the live job's checks cannot be run.
A server's build still fails the deployment at a poison record that is already published, as it did before either fix. We left that, since the server would otherwise repeat a failing build without end.
