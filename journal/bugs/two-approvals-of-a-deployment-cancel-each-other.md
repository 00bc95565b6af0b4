# Two approvals of a deployment cancelled each other

**Found by** an independent trial of changing a job.

**How it showed.** The holds alternated between two tables, however often they were approved.

**Cause.** Only one approval counted, and each hold left out what that one covered.

**Fix.** All open approvals count together.

**Test.** `HeldDeploymentsTest.approvalsOfDifferentTablesAddUp`.

**Cost.** None.
