# A repeat of a lost entry's batch counted again

**Found by** the author of [the fix for lost entries](a-lost-entry-of-the-batch-log-blocks-a-salvage.md), and shown by an independent trial of it.

**How it showed.** The entry of a published batch was lost. After the salvage its producer repeated it, and that undid a later batch. No step had warned of it.

**Cause.** The salvage took ids only from the batch log and its archive. But a version lists its batches' ids too.

**Fix.** It [spends](after-a-salvage-a-repeated-batch-counts-twice.md) the ids that versions list, also those beyond the end of a log that has lost its last entries. No version has the batch's content, so a request under such an id is refused, with the words that the batch stands.
Calling it a duplicate would confirm other lines under that id, and lose them.

A first fix read only the kept versions, and we took an expired one's ids for lost. But clean-up drops entries 32 at a time, so its entry is often still there, and is now read too.

**What stays.** An id lies in two places: in the batch log or its archive, and in its version's entry. The second may be damaged too, or dropped, or name only a range of over 1,000 batches. No file then has the id.
Take two such stores, whose batch came as `first` and as `other`. Their files differ only in random names and times. A later request with the id `first` and the same lines is a repeat in one, and in the other a new batch that puts an old value back.
Each answer is wrong for one of them, so no fix is possible. A step gives those input versions, and says to let the producers repeat nothing.

| option | why not |
| --- | --- |
| Refuse a batch whose lines equal an old one's | Its hash was in the lost receipt. And sending an old value again is sound |
| Refuse every unknown id after such a salvage | That is every new batch, for good |
| Have a repeat say that it is one | A producer that crashed before it noted its first try does not know |
| Write each id to a third file | It costs a write for each commit, and adds nothing to the storage's replicas. The same case returns once that file is lost too |

**Test.** `SalvageStepsTest.aRepeatOfAPublishedBatchInItCountsOnce`, with a kept and an expired version, `aBatchThatOnlyAVersionStillHasCountsOnce` and `aStepWarnsOfARepeatIfNoVersionHasItsId`. `aRepeatCountsOnceEvenThen`, which loses both entries, is expected to fail.

**Cost.** A salvage that lacks ids reads the versions since the first of them.
