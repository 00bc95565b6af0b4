# A true repeat was refused after a salvage

**Found by** an independent trial of the operator's tools.

**How it showed.** After a salvage's steps, a producer repeated a batch byte for byte. It was refused as other content, with the advice to use a new id, under which it would have counted again.

**Cause.** The batch was pending and had noise. Its step sent the kept records under the producer's id, so the new receipt had their hash.

**Fix.** Such a step has an id of its own. The producer's id keeps the old store's receipt, and counts as accepted once that step is, [as a published batch's does](after-a-salvage-a-repeated-batch-counts-twice.md).

**What stays.** The steps repeat only the last deployment. If the fields have changed more than once since the backup, or once since an empty one, an old receipt may have the hash of a layout that the restored store never has, and a repeat is still refused. It does not count again under its id.
To compare it, the restored store would need the old one's schema versions. That was not tried.

**Test.** `NoisyPagesIT.aRepeatOfAPendingBatchOfNoiseIsADuplicateAfterASalvage`. `aRepeatFromBetweenTwoDeploymentsIsADuplicateAfterASalvage` is expected to fail.

**Cost.** One more entry of the restored store's log for each such batch.
