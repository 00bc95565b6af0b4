# A cancelled deployment suspended the live job's order

**Found by** an independent trial of sending data.

**How it showed.** While a job with another `orderedBy` waited, late lines replaced newer records in the live table.

**Cause.** Lines were read by the newest job's order.

**Fix.** `InputJobs` has the live job read them until the cutover, in uploads and sources alike.

**Test.** `WaitingJobTest.theLiveJobsOrderHoldsUntilTheCutover`, and `RandomDeploymentsTest`.

**Cost.** A new order counts from the cutover, and no longer from `deploy`.
