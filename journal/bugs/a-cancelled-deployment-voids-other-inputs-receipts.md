# A cancelled deployment voided other inputs' receipts

**Found by** an independent trial of sending data.

**How it showed.** A file that was staged a minute before a cancellation got 503 for good.

**Cause.** To void an open claim, the retirement moved the upload fence, which also bars adoption.

**Fix.** It moves a fence of its own, which applies only to the upload that offers a batch. That upload makes the claim.

**Test.** `JobsThatAreNotLiveTest.aCancellationThatVoidsAClaimLeavesStagedFilesAlone`.

**Cost.** An optional field in the batch log.
