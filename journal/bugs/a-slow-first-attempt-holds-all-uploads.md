# A slow first attempt held all uploads

**Found by** an independent attack on [the fix for a sound batch's maps](one-poison-record-holds-all-uploads-for-a-sound-batchs-maps.md), which does not cover it.

**How it showed.** A map loads a model for 7 s in the attempt that meets a poison record. An upload of one line then waits for 143 s, while a large batch is mapped. Nothing is lost.

**Cause.** The run takes that attempt's time for a poison record that is slow to fail, and so places a hold without an end.

**Fix.** The first hold is always brief. A slow failure counts only once a further poison record has come during the run, which is what shows a stream. To time the failing record itself would not have helped: it may be the one that loads the model.

**Test.** `QuarantineTest.norUntilTheEndOfItsSlowMaps`.

**Cost.** One condition. [A stream of slow poison records](a-stream-of-slow-poison-records-is-never-published.md) takes one more such failure for each version.
