# A bad key after a compaction lost the position

**Found by** an independent trial of the Kafka fixes.

**How it showed.** A key of the wrong type was not named by its offset, and `skip` could not pass it.

**Cause.** The census took any key that the parser refused for a doubt.

**Fix.** Such a key mentions no record, so `TopicCensus` leaves it out.

**Test.** `KafkaSourceIT.aBadKeyAfterACompactionIsNamedAndCanBeSkipped`.

**Cost.** Up to two parses for each bad key. After 10,000, the lines behind a bad one are left out too, which can stop the source as before.
