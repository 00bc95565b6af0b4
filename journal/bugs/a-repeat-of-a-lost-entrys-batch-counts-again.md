# A repeat of a lost entry's batch counted again

**Found by** the author of [the fix for lost entries](a-lost-entry-of-the-batch-log-blocks-a-salvage.md), and shown by an independent trial of it.

**How it showed.** The entry of a published batch was lost. After the salvage its producer repeated it, and that undid a later batch. No step had warned of it.

**Cause.** The salvage took ids only from the batch log and its archive. But a version lists its batches' ids too.

**Fix.** It [spends](after-a-salvage-a-repeated-batch-counts-twice.md) the ids that kept versions list, also those beyond the end of a log that has lost its last entries. No version has the batch's content, so a request under such an id is refused, with the words that the batch stands.
Calling it a duplicate would confirm other lines under that id, and lose them.

**What stays.** The version may have expired or be damaged, or have over 1,000 batches and name only their range. No file then has the id: two stores whose batch came under different ids are equal.
A step gives those input versions, and says to let the producers repeat nothing.

**Test.** `SalvageStepsTest.aRepeatOfAPublishedBatchInItCountsOnce`, `aBatchThatOnlyAVersionStillHasCountsOnce` and `aStepWarnsOfARepeatIfNoVersionHasItsId`. `aRepeatCountsOnceEvenThen` is expected to fail.

**Cost.** A salvage that lacks ids reads the versions since the first of them.
