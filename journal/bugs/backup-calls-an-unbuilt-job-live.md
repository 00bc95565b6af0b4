# A backup called a job live without its cutover

**Found by** independent trials of the clients' record (`backup-calls-an-unbuilt-job-live.py`) and of the operator's tools (`backup-has-new-job-live-without-its-cutover.py`).

**How it showed.** The copy had the old job's tables, and called that job retired.

**Cause.** The deployment log is copied after the versions, and a cutover could fall between the two.

**Fix.** The logs are copied again if the store's newest version is of another job than the copy's. Copies that exist already are put right by [`Deployment.asOf`](deploy-during-first-run-is-never-built.md).

**Test.** `LiveJobTest.aBackupHasTheCutoverOrElseTheJobStillToBuild` makes the cutover at each step of a backup.

**Cost.** One more pass over the logs if a cutover overlaps. Not measured.
