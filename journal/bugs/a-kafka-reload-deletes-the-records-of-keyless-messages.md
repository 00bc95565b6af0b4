# A reload deleted the records of messages without a key

**Found by** an independent trial of the connectors.

**How it showed.** After compaction was turned on, a reload deleted 20 of 21 records unasked.

**Cause.** Kafka's cleaner discards such messages, and the reload took each missing key for a deleted one.

**Fix.** Such a message ends the input's standing as the topic's mirror. So does one with another key than its record's, even if compaction has removed it. A position of format 8 does not show either, so its reload asks and deletes nothing.

**Test.** `KafkaSourceIT.aReloadKeepsTheRecordsOfMessagesThatHadNoKey`.
