# A reload beside an open transaction published old values

**Found by** an independent trial of the newest fixes.

**How it showed.** A Kafka reload took a key's old value again, and then waited before its new one. No release had this bug.

**Cause.** Messages that the input already had were held up like new ones.

**Fix.** A reload does not wait at those.

**Test.** `KafkaSourceIT.aReloadDoesNotWaitAtAMessageThatItHadTaken`.

**Cost.** None. A reload that a crash interrupts goes on as an ordinary read, which may wait.
