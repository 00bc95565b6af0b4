# Compacted tombstones went unnoticed after a load or a new retention

**Found by** an independent trial of the connectors.

**How it showed.** A deleted key stayed if `submit` had loaded the input while the topic was empty, or if `delete.retention.ms` was raised after the compaction.

**Cause.** [The check](kafka-deletes-that-were-compacted-away-stay-in-the-input.md) assumed that a source at offset 0 has an empty input, and that the topic always had today's settings.

**Fix.** At offset 0 the source asks whether the input has records. The position has the least retention that the source has seen since it caught up, which also covers a change of `cleanup.policy`.

**Test.** `KafkaSourceIT.aTopicsFirstTombstonesAreMissedOnlyByAnInputThatHasRecords` and `aSettingThatIsChangedTooLateHidesNoCompaction`.

**Cost.** A change of the retention makes a version. Kafka does not say when a setting changed, so a retention that is raised in time, but while the source is away, does not count.
