# An order that was added again dropped newer lines

**Found by** an independent trial of sending data.

**How it showed.** The order was taken off while a counter started again. Once it was back, a line with 2 lost to a forgotten 9000.

**Cause.** Unordered lines left their keys' stamps alone.

**Fix.** A batch in another order [drops all values of the earlier field](../order-events.md). A stale value that 0.3.0 saved yields to the one that its key's record holds.

**Test.** `OrderedInputTest.aValueDoesNotOutliveItsField`.

**Cost.** One pass over the stamps after an upgrade, a rollback or a change of order.
