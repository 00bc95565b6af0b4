# A restore by the runbook dropped a newer field for good

**Found by** an independent trial of the operator's tools.

**How it showed.** A job with one more field had been deployed since the backup. The batches were sent again to the backup's older job, which dropped the field and spent their ids.

**Cause.** The procedure replayed batches, and not deployments.

**Fix.** The runbook has deployments repeated at their places, and `backup` says so. The store itself cannot know of a deployment that it never saw, so an operator who skips that step still loses the field, until the batches are sent under new ids.

**Test.** `BackupTest.aRestoredStoreHasTheJobThePendingBatchesAndTheirIds` checks only the message.

**Cost.** None.
