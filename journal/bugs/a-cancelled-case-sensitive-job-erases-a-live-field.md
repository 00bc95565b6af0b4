# A cancelled case-sensitive job erased a live field

**Found by** following the leads of earlier trials.

**How it showed.** While a job that adds `@CaseSensitive` waited, `netcents` no longer filled `netCents`, and `Deleted` deleted nothing.

**Cause.** Lines were read by the newest job's rules.

**Fix.** `InputJobs` has the live job read them until the cutover.

**Test.** `WaitingJobTest.theLiveJobSaysWhetherLetterCaseCounts`, and `RandomDeploymentsTest`.

**Cost.** The annotations count from the cutover, and no longer from `deploy`.
