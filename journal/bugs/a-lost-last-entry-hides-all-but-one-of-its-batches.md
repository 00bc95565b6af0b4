# A lost last entry hid all but one of its batches

**Found by** an independent trial of [the fix for lost entries](a-lost-entry-of-the-batch-log-blocks-a-salvage.md), which brought it.

**How it showed.** A server confirmed 14 batches in one entry, the log's last, which was then lost. The salvage's steps asked for the first alone.

**Cause.** Only the next entry says how many batches a lost one had. Without one, the salvage assumed one batch.

**Fix.** A further step asks for every batch with a higher input version. Nothing in the store has their number.

**Test.** `SalvageStepsTest.aStoreWithoutItsLastEntryIsSalvagedButNotSealed`.

**Cost.** None.
