# A hold that a rollback had closed could be approved

**Found by** an independent trial of the operator's tools. It saw once that a deployment stayed `held` after its approval, on S3, after a rollback. Its log is gone, so this cause is only likely.

**How it showed.** `approve` succeeded for a deployment's hold from before a rollback, and the next try was held again.

**Cause.** `approve` saw only rollbacks whose entries were still in the log, while the cutover searches the archive too.

**Fix.** `approve` searches it as well, and says that there is no such open hold.

**Test.** `HeldDeploymentsTest.aHoldThatAnArchivedRollbackHasClosedCannotBeApproved`.

**Cost.** An approval reads the ids of the batches since its hold.
