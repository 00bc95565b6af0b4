# One poison record held all uploads during a sound batch's maps

**Found by** an independent attack on [the fix for costly calls](one-poison-record-holds-all-uploads-for-a-sound-batchs-calls.md).

**How it showed.** A large batch arrived during a short run with a poison record. An upload of one line then waited for 144 s.

**Cause.** The run holds uploads while it maps the newest batches. It did so if its previous step had been brief, whatever had arrived since, and the hold had no end.

**Fix.** In the first two steps the hold is not renewed, so it ends once an upload has waited for 5 s. That does not apply if the poison records were slow to fail: [a stream of those](a-stream-of-slow-poison-records-is-never-published.md) would cost one more such failure for each step.

**Test.** `QuarantineTest.norUntilTheEndOfItsSlowMaps`, and the script of this name.

**Cost.** A run may be overtaken up to three more times, of the ten that it is allowed. Uploads still wait for all the maps of a step if the poison is slow, or if the run has been overtaken by new poison records twice more. Without that, a stream could outrun it.
