# An upgraded Kafka source loses a sound position (open)

**Found by** an independent trial of the upgrade.

**How it showed.** A key's only message had expired, and one unread message was compacted during the upgrade. The source stopped, though it had missed no tombstone.

**Cause.** The topic no longer mentions every key, so only a short lag can prove that. A position of 0.3.0 does not say when its source had caught up.

**Fix.** None. We weighed two proofs, and built neither. The time of the last batch proves nothing, since the source may have been days behind then. The last taken message's timestamp is a producer's, and in this trial that message was compacted too. Either could keep a deleted record in silence, which is worse than the stop. An operator who knows that the lag was short uses `source sync --reload-remaining`, without emptying the input.

**Test.** `KafkaSourceIT.anUpgradedSourceWithAnExpiredKeyOutlastsACompaction` is expected to fail.

**Cost.** One reload.
