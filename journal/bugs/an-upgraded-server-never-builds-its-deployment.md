# An upgraded server never built its deployment

**Found by** an independent trial of the operator's tools.

**How it showed.** After an upgrade from 0.1, with `--every now` and no batch, the built-in job stayed `building`.

**Cause.** A leader built a job only beside an old one that could go on.

**Fix.** [It now builds it alone](deploy-during-first-run-is-never-built.md). A user's own job has no deployment after an upgrade, and is still rebuilt by the next run.

**Test.** `LiveJobTest.aServerBuildsANewJobAlsoIfTheOldOneCannotGoOn`.

**Cost.** That server starts a full run unasked, whatever `--every` says.
