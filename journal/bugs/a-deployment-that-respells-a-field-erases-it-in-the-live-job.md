# A deployment that respelled a field erased it in the live job

**Found by** an independent trial of changing a job.

**How it showed.** Lines had `zipcode`, and the live job `zipCode`. Once a job with `zipcode` was deployed, the live job published nulls, also after a cancellation.

**Cause.** The joint schema had both fields, and a member filled only its exact match. A new field could hide the live job's marker or order in the same way.

**Fix.** Such a version records each job's own schema, and names compete only within one job. See [the design](../jobs-that-are-not-live.md#reading-a-line-for-two-jobs).

**Test.** `WaitingJobTest.aMemberFillsTheFieldOfEachJobThatSpellsItInSomeCase`, and `RandomDeploymentsTest`.

**Cost.** An optional field in the saved schemas.
