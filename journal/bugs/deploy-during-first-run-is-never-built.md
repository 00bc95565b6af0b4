# The old code's tables were served while the new job was called live

**Found by** independent trials of changing a job (`deploy-during-first-run-is-never-built.py`) and of the clients' record (`old-code-is-served-as-the-live-job.py`).

**How it showed.** A job that was deployed during a store's first run was `live` at once. The replaced job then published version 1, and nothing built the new one.

**Cause.** With no version, `deploy` recorded the job as live, and nobody compared that with later versions. A run never asked whether its job was still wanted. A leader also built nothing if the old job could not go on.

**Fix.** A run whose job did not make the version before asks again before it commits (`JobSource.takeOver`), and starts over if it was replaced. If it commits all the same, `Deployment.asOf` makes the new job `building`, for every reader and for the leader. A leader builds a job that has no publisher beside it, under its run lock. Its pause no longer grows after a deployment has failed for good.

**Test.** `LiveJobTest`: `aFirstRunStartsAgain…`, `aJobThatIsDeployedAsTheFirstVersion…` and `aServerBuildsANewJobAlso…`.

**Cost.** Two more reads of the deployment log in a job's first run, and a look at the newest version in each run of a store with earlier deployments. A `deploy` during the first run wastes that run. Not measured.
