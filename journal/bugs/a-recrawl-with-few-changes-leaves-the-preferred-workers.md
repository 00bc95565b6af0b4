# A recrawl with few changes left the preferred workers

**Found by** `ExecutorWorkersIT`. Its batches were first put in another order, and it still failed.

**How it showed.** A batch of 20,020 short lines, of which 20 were new, ran as Spark jobs on all workers, with cold caches.

**Cause.** The cost of comparing fingerprints was taken as a sixteenth of the forecast. That was right while the forecast was at most the batch's size. It has since come to include the work after the maps, and 256 bytes for each line of a first incremental run.

**Fix.** Comparing is judged by the batch's own size again. The forecast still chooses the threads on one machine.

**Test.** `ExecutorWorkersIT.aBatchWithFewChangesRunsOnTheOnePreferredWorkerAndOneWithManyOnAllWorkers`, in both orders.

**Cost.** As in 0.3.1, a batch whose changes fan out starts on the preferred workers, and then starts again.
