# Order values outlived two deployments without a batch

**Found by** an independent trial of [order events](../order-events.md).

**How it showed.** An input's order was removed and added again. The old values still dropped the next lines.

**Cause.** Only the batches told of a change of order, and none had come in between.

**Fix.** Each commit notes whether its job has left the values' field (`LapsedOrder`). Once the field is back, the next batch drops the values, for the run and for the guards.

At first the values stayed for good if a batch was pending through both deployments, since it must be judged by them. Now each lapse lists the ids of the batches that are pending as the field leaves, and the values are dropped before the first other batch, also in the middle of a run. A cutover also notes the field of a pending batch, whose values are not saved yet.
A count of batches would not do, since slices cut batches and rollbacks remove them.

**Test.** `OrderedInputTest.valuesAreDroppedOnceIfTheirOrderReturnsWithoutABatchInBetween`; `theBatchThatFollowsItIsNot`, and the three after it.

**Cost.** One more optional note in format 7. A cutover reads the list of pending batches.
