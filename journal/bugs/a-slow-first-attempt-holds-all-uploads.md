# A slow first attempt holds all uploads (open)

**Found by** an independent attack on [the fix for a sound batch's maps](one-poison-record-holds-all-uploads-for-a-sound-batchs-maps.md), which does not cover it.

**How it shows.** A map loads a model for 7 s in the attempt that meets a poison record. An upload of one line then waits for 143 s, while a large batch is mapped. Nothing is lost.

**Cause.** The run takes that attempt's time for a poison record that is slow to fail, and so places a hold without an end.

**Why it is open.** No fix has been tried. To make the first hold always brief would cost [a stream of slow poison records](a-stream-of-slow-poison-records-is-never-published.md) one more such failure for each version. The better fix is to time the failing record itself.

**Test.** The script of this name, as an expected failure.
