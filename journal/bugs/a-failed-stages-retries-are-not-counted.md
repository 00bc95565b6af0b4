# The retries of a failed stage on Spark were not counted

**Found by** `SparkRunnerTest.aFailureByCircumstanceArrivesWithItsCodeAfterRetries`, once, on a crowded machine.

**How it showed.** A workflow whose task had failed ten times counted no retry.

**Cause.** `counts` waits until Spark's listener has heard of the end of each job, but a job was added to that number only once it had succeeded.

**Fix.** A job counts from its submission.

**Test.** `SparkRunnerTest.theRetriesOfAFailedStageAreCountedThoughSparksEventsLag` holds the events back.

**Cost.** None.
