# One poison record held all uploads during a sound batch's calls

**Found by** an independent trial of automatic quarantine.

**How it showed.** An upload of one line waited for 142 s, while a costly map was called for another batch.

**Cause.** A run that has quarantined a record holds uploads while it searches the newest batches for more. That search was a whole run, with their costly calls.

**Fix.** Only the map stage can name a record, so the search ends with it. The calls are made by the run on all batches, after the hold.

**Test.** `QuarantineTest.uploadsDoNotWaitForTheCostlyCallsOfABatchThatCameDuringTheRun`, and the script of this name.

**Cost.** None. Uploads still waited for [the ordinary maps of those batches](one-poison-record-holds-all-uploads-for-a-sound-batchs-maps.md).
