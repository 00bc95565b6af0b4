# Another partitioner's topic never loaded

**Found by** an independent trial of the fixes of connectors.

**How it showed.** If the first read of such a compacted topic outlasted its `delete.retention.ms`, it lost its position, and so did each reload. No release had this bug.

**Cause.** A key that may have moved always asked for a short lag.

**Fix.** That doubt does not apply to a read that began with an empty input, or with the operator's word. If a tombstone expires during it, a later try would take the same old value. The other two checks still apply.

**Test.** `KafkaSourceIT.aFirstReadOfAnotherPartitionersTopicMayOutlastTheRetention`.

**Cost.** None.
