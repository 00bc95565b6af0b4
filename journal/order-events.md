# What lowers a key's order value

**Partly replaced** by [An input's order is as fixed as its key](fixed-order.md).

**The problem.** Independent trials found three bugs with one cause. A snapshot dropped every stamp, and a change of order dropped none. The run, three guards and the quarantine's lookup each had their own code for that.

**The decision.** `OrderEvent` derives from the pending batches what happens to all keys at once: a snapshot's start and end, and a batch in another order. `KeyOrder` applies those events, for the run and for the guards.

| question | option | verdict |
| --- | --- | --- |
| an old snapshot with equal records | ask for `--confirm` | it refuses a sound dump whenever the last change was a delete, and confirming lowers the values anyway |
| | keep the greater value | chosen. The batch's content says so, and pending snapshots of 0.3.0 keep their meaning |
| an order that comes back | a deployment's number in each stamp | rollbacks, cancellations and the hashes of repeats would all have to know it |
| | an unordered line clears its key's value | every plain line needs a lookup, and deleted keys stay frozen |
| | the first batch in another order sweeps all stamps | chosen. The log alone decides |

The options that lost were rejected by reasoning, and nothing was timed.
A note spares later runs the sweep. It holds the digest of the stamps, so a rollback voids it without knowing of it.

**What went wrong.** The first version read every batch before a snapshot, so a snapshot no longer got past an unreadable one. Before a confirmed snapshot, only parts with stamps are now read, and damaged ones are left out.
