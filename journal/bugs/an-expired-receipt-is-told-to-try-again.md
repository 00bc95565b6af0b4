# An expired receipt was told to try again for ever

**Found by** an independent trial of the core.

**How it showed.** A receipt of over a day, or one that another batch had used, got 503 and never the documented 410.

**Cause.** Files that were gone always gave the code that suits a request which carries its lines.

**Fix.** They have an exception of their own, which becomes 410 for a request of receipts. Its words are those at which our clients stage their files again. If only the request's own upload is too old, it still gets 503, since a repeat will pass.

**Test.** `UploadsTest.stagedFileThatACopyOfTheStoreCutShortIsNotAccepted`, which expected 503. So did the campaigns, for a receipt that another batch has used. They now expect 410, and as ever let a 503 pass as a try that was put off.

**Cost.** None.
