# A repeat was refused after a deployment

**Found by** independent trials of changing a job, of the clients' record and of sending data (also as `accepted-batch-is-refused-when-repeated-after-a-deploy` and `repeat-after-a-deployment-is-refused`).

**How it showed.** The repeat of a published batch got 400 under a stricter check, 404 for a dropped input, and 409 with the advice to take a new id if its files had been staged on both sides of a dropped field.

**Cause.** The present job judged a batch before its id was looked up. And a batch of files in two schema versions was labelled with one, in which no repeat could give its hash.

**Fix.** The id is looked up first. A `Repeat` is parsed in the schema of its first try, with no checks, and only compared; a dropped input's schema comes from the deployment log. Files that were staged for a repeat cannot be accepted under another id. Files from both sides of a drop must be staged again. In a web archive the checks decide which pages count, so the log also keeps a hash that includes the skipped ones. Repeated quarantines and releases of a dropped input are duplicates too.

A file that is staged without its batch's id cannot be known as a repeat, and is checked as a new one. A web archive that an earlier release accepted with skipped pages is a duplicate only while the checks skip the same ones.

**Test.** `RepeatedBatchesTest`, and `WarcTest.anArchiveIsADuplicateWhicheverOfItsPagesALaterJobsChecksSkip`.

**Cost.** Each upload peeks at the batch log before it is parsed; not measured. Receipts have two more fields, which earlier servers ignore. The content hash of an archive with such skipped pages has a suffix.
