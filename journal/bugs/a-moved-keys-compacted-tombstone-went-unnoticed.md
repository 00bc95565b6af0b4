# A moved key's compacted tombstone went unnoticed

**Found by** an independent trial of the Kafka fixes.

**How it showed.** A compacted topic grew. A key's tombstone expired unread in its new partition, and the deleted record stayed.

**Cause.** The key's old value stays in its old partition, and passed for proof that the key was not deleted.

**Fix.** [Keys prove that only if none can have moved](../kafka-tombstones.md#keys-that-move).

**Test.** `KafkaSourceIT.aKeysOldValueInAnotherPartitionHidesNoTombstone`. The test after it has sound topics.

**Cost.** If a topic has grown, or has another partitioner than Java's, a source that compaction overtakes stops after a lag beyond `delete.retention.ms`, even if nothing was deleted. So does one whose position is still that of 0.3.0.
