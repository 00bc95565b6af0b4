# A lowered retention hid a shared input's tombstone

**Found by** the author of the check of tombstones.

**How it showed.** A tombstone expired unread while `delete.retention.ms` was briefly low. The input also had keys from elsewhere, and kept the deleted record.

**Cause.** Nothing said which keys had come from the topic, so the setting and the clock were trusted.

**Fix.** [The source marks the keys that it takes](../kafka-tombstones.md#the-sources-own-keys). For other keys [no fix is possible](../kafka-tombstones.md#what-stays-open).

**Test.** `KafkaSourceIT.aRetentionThatWasLoweredUnseenHidesNoTombstoneOfASharedInput`, and the two tests after it.

**Cost.** A lookup for each key of a compacted topic's batch, and a mark for each insert and delete. Those pages have the numbers.
