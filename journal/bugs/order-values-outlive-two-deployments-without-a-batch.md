# Order values outlived two deployments without a batch

**Found by** an independent trial of [order events](../order-events.md).

**How it showed.** An input's order was removed and added again. The old values still dropped the next lines.

**Cause.** Only the batches told of a change of order, and none had come in between.

**Fix.** Each commit notes whether its job has left the values' field (`LapsedOrder`). Once the field is back, the next batch drops the values, for the run and for the guards. If a batch is still pending from before both deployments, the values stay, also for later batches. That part is open.

**Test.** `OrderedInputTest.valuesAreDroppedOnceIfTheirOrderReturnsWithoutABatchInBetween`.

**Cost.** One more optional note in format 7.
