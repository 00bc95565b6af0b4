# A cutover without a server took the pending batches along

**Found by** an independent trial of the guides.

**How it showed.** The cutover's `changes` had rows that the new code had not changed.

**Cause.** `run` built the new job on the pending batches, to save a version.

**Fix.** The old job publishes them first, as on a server. If it fails, the new job publishes them after its cutover. Only if no old job can be loaded, or none has published yet, does the build take them.
To switch first was tried. A new job that failed on a pending record then went live, and could publish nothing.

**Test.** `DeploymentsTest.aRunWithoutAServerPublishesThePendingBatchesAndThenSwitches`, and `qa/defects/jobs/a-cutover-without-a-server-takes-the-pending-batches-along.py`.

**Cost.** One more version, for which the old job maps those batches too.
