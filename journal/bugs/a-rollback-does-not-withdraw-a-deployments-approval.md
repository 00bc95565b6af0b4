# A rollback did not withdraw a deployment's approval

**Found by** an independent trial of clients' requests.

**How it showed.** After the rollback, the next run published the shrunken table.

**Cause.** Only a run's hold looked for later rollbacks.

**Fix.** Every hold does. A deployment's approval may outlast the log's entries, so a cutover also searches the archive.

**Test.** `HeldDeploymentsTest.aRollbackEndsAnApprovalAndALateCopyDoesNotRenewIt`.

**Cost.** An approved cutover reads the receipts since its hold.
