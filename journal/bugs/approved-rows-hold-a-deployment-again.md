# Approved rows held a deployment again

**Found by** an independent trial of clients' requests.

**How it showed.** While a producer corrected violations one by one, each approval was followed by a new hold.

**Cause.** An approval covered only the table's exact digest.

**Fix.** A hold keeps the hashes of up to 4,000 rows for each table, and approvals add those up.

**Test.** `HeldDeploymentsTest.approvedRowsHoldNothingButANewOneDoes`.

**Cost.** Up to about 700 kB of hashes in the deployment log, besides those of open approvals. A larger table that keeps changing takes several approvals.
