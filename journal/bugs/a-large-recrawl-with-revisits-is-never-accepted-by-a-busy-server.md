# A busy server never accepted a large recrawl

**Found by** an independent trial of sending data.

**How it showed.** Beside a steady crawl, 500,000 revisits were judged for ever.

**Cause.** Clean-up deleted the pending batches that the guard was reading. Also, any later line for a revisited URL voided the judgement.

**Fix.** The guard leases its version with all later batches, until the upload ends. A later line that is newer than the revisit, or of the same page, voids nothing. A list that still keeps changing is completed after the commit.

**Test.** `RevisitTest.aSteadyCrawlDoesNotKeepARevisitOut` and `AcceptTest.aReadersLeaseKeepsOnlyTheBatchesAfterItsVersion`.

**Cost.** Published uploads stay while such a lease lasts, and for ten minutes after its holder dies.
