# Revisits exhausted the heap below the backlog's limit

**Found by** an independent trial of sending data.

**How it showed.** With 128 MB and 25,000 pending batches, 16 uploads of one revisit each ran out of heap.

**Cause.** Four guards at once each decoded all pending batches.

**Fix.** The guards and the quarantine's lookups charge those batches to one budget of the process, and wait for it.

**Test.** The script of this name in `qa/defects`, and `AcceptTest.aReaderIsChargedForThePendingBatchesWhileItHoldsThem`.

**Cost.** With a large backlog they take turns, so a long one holds up the others.
