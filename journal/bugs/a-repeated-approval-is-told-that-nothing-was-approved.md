# A repeated approval was told that nothing was approved

**Found by** an independent trial of clients' requests.

**How it showed.** The repeat got 404, although its deletes were published.

**Cause.** A new hold dropped all closed ones.

**Fix.** The last 64 published approvals stay.

**Test.** `HeldDeploymentsTest.aPublishedApprovalMayBeRepeatedAfterALaterHold`.

**Cost.** None.
