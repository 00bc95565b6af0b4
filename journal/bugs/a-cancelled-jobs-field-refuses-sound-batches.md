# A cancelled job's field refused sound batches

**Found by** an independent trial of the known limits.

**How it showed.** A job declared a member of the wrong type, got one batch and was cancelled. Batches were still refused, and so was the corrected job.

**Cause.** A schema version that had a batch stayed the one for new batches.

**Fix.** [Such versions are abandoned](../live-fields.md), and new batches get the live job's fields again.

**Test.** `LiveFieldsTest.aCancelledFieldBindsNeitherBatchesNorJobs`.
