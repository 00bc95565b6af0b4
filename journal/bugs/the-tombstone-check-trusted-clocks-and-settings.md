# The check of compacted tombstones trusted clocks and settings

**Found by** independent trials of where fixes meet, and of clocks.

**How it showed.** A deleted key stayed, and the sync succeeded: in a reload after `restore --skip`, in a replay from before the first read, from a position of 0.3.0, after a retention was lowered for a while, and under a fast clock of the producer or of the source.

**Cause.** A gap passed unless times and settings showed it to be old. A missing time counted as the present.

**Fix.** [The topic's keys must show](../kafka-tombstones.md) that no tombstone is lacking.

**Test.** In `KafkaSourceIT`: `aRetentionThatWasLoweredUnseenHidesNoTombstone`, `aProducersFastClockHidesNoTombstone` and `aRewindFromBeforeTheFirstReadMissesNoTombstone`. The two tests after those have sound topics that the old check stopped.

**Cost.** A source that compaction has overtaken reads the whole topic once or twice more. A shared input whose position has no time stops there.
