# A replay forgets what the store was told to keep

**Found by** an independent trial of earlier leads.

**How it showed.** The restored store expired versions that `--keep` or a consumer was to keep.

**Cause.** A replay took only connectors from the retention log.

**Fix.** It takes the rule, and the consumers of versions that it has.

**Test.** `RestoreTest.aRepeatBringsAConsumerThatCameWithoutABatch`.
