# A cut-off broker hid a tombstone

**Found by** an independent trial of the connectors.

**How it showed.** The source called itself caught up while a deposed leader answered, and later passed the compacted tombstone.

**Cause.** Kafka's admin client names no epoch, and keeps asking the leader that it remembers.

**Fix.** Each look asks the in-sync replicas who leads, and takes ends only of that epoch or a later one. [The journal](../kafka-leaders.md) has the design and its cost.

**Test.** `a-cut-off-broker-hides-a-tombstone-from-a-kafka-source.py`.
