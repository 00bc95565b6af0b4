# A reload still ended between a key's old and new value

**Found by** an independent trial of the fixes of connectors.

**How it showed.** Beside an open transaction, a Kafka reload published an old value, if it followed a lost position, or if an unread message of another partition had to wait. No release had this bug.

**Cause.** The first message that waited ended the read of all partitions. And after a loss, the source saved its new start before it looked up what the input had.

**Fix.** It looks that up first. Once a message waits, the read still returns all that the input had, and nothing else.

**Test.** `KafkaSourceIT.aReloadPassesAllThatItHadTakenBeforeItWaits`.

**Cost.** None.
