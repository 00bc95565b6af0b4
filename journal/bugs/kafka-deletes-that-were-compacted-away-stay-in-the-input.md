# Deletes that were compacted away stayed in the input

**Found by** an independent trial of the documented limits.

**How it showed.** A source that was stopped for longer than `delete.retention.ms` went on, and kept a deleted key.

**Cause.** Compaction leaves the first offset as it is, and only that was checked.

**Fix.** The position has the time at which the source last caught up. In a compacted topic, a gap in the offsets that may be older than the retention loses the position. A replay or reload says what it cannot bring.

**Test.** `KafkaSourceIT.aTombstoneThatIsCompactedAwayUnreadStopsTheSource`.

**Cost.** A batch with a gap asks for the topic's settings. An old gap from a transaction or an overwritten value stops the source too. A position of 0.3.0 has no time, so its first read is not checked.
