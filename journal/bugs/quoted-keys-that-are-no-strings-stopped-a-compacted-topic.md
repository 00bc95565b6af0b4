# Quoted keys that are no strings stopped a compacted topic

**Found by** an independent trial of the Kafka fixes.

**How it showed.** With a date, UUID or enum key written as JSON, the compaction of one unread value lost the source's position. No release had this.

**Cause.** The census also read each key as a text with its quotes. That did not parse, and any refusal is a doubt.

**Fix.** Only a string has that reading. A key that parses in no reading is still a doubt, which is a known issue: the parser cannot skip lines.

**Test.** `KafkaSourceIT.quotedKeysThatAreNoStringsStopNoCompactedTopic`.

**Cost.** None.
