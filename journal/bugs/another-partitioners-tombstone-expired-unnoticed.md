# Another partitioner's tombstone expired unnoticed

**Found by** an independent trial of the fixes of connectors.

**How it showed.** Java's producer wrote the values, and another tool the tombstones. After a lag beyond `delete.retention.ms`, the source kept a deleted record.

**Cause.** Only the messages that remained could show that keys move between partitions.

**Fix.** A mark remembers that the source has taken a tombstone from another partition than Java's. Such a topic then needs a short lag. If the very first one expires unread, it [leaves no trace](../kafka-tombstones.md#keys-that-move).

**Test.** `KafkaSourceIT.aTombstoneOfAnotherPartitionerIsRememberedAfterItHasExpired`.

**Cost.** One mark, which stays until a reload.
