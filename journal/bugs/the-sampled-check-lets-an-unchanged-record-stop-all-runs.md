# The sampled check let an unchanged record stop all runs

**Found by** an independent trial of the core engine.

**How it showed.** A record needed 400 MB, and was built with a larger heap than later runs had. Once the check reached it, each run failed.

**Cause.** The check's failure was the task's, and the sample moves on only with a version.

**Fix.** A lack of heap or time is no evidence that the rows differ. The task starts again in fresh classes, skips that record, and logs it. A quarantine would have needed a full run, and dropped a sound record.

**Test.** `SampledCheckTest.anUnchangedRecordThatNoLongerFitsTheHeapStopsNoRunAndHidesNoOther`, and `SampledCheckIT`.

**Cost.** In each round, one repeated task for each such record, which goes unchecked.
