# A repeated restore misses new sources sinks and pins

**Found by** an independent trial of the design.

**How it showed.** A repeat brought nothing, unless a batch had come too.

**Cause.** It did not compare the retention log.

**Fix.** A repeat always copies the logs.

**Test.** `RestoreTest.aRepeatBringsAConsumerThatCameWithoutABatch`.
