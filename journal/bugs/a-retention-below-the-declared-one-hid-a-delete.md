# A retention below the declared one hid a delete

**Found by** the author of [the declarations](../kafka-declarations.md).

**How it showed.** `delete.retention.ms` was lowered and raised while the source was away. The source passed the gap, and kept the deleted record.

**Cause.** Nothing checked the declaration.

**Fix.** [The source marks its keys again](../kafka-tombstones.md#the-marks-return), and a read that passes a gap ends only if the topic still mentions each.

**Test.** `KafkaSourceIT.aRetentionThatWasBelowTheDeclaredOneHidesNoTombstone` and `keysThatWereDeletedOrHaveExpiredAreNoMissedTombstones`. The case of a key from elsewhere [cannot be seen](../kafka-tombstones.md#what-stays-open), and is expected to fail.

**Cost.** That page has it.
