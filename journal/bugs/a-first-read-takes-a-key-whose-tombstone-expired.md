# A first read took a key whose tombstone had expired in a new partition

**Found by** an independent trial of the known limits.

**How it showed.** A topic that had grown gave a deleted key and an overwritten value.

**Cause.** Moved keys counted only beside a gap in a compacted topic.

**Fix.** They count in every topic, and a start above 0 counts as a gap. A sound topic of another partitioner whose start has expired costs one consent.

**Test.** `KafkaSourceIT.aFirstReadAsksIfAMovedKeysLaterMessagesMayHaveExpired`.
