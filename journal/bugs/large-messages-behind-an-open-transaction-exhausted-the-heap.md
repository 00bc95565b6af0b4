# Large messages behind an open transaction exhausted the heap

**Found by** an independent trial of the Kafka fixes.

**How it showed.** 1,000 compressed messages of 800 KB, held up in four partitions, exhausted a heap of 512 MB.

**Cause.** `HeldKeys` unpacked up to 2,000 messages in one poll.

**Fix.** It polls through `PollLimit`, about a megabyte at a time.

**Test.** `KafkaSourceIT.largeMessagesBehindAnOpenTransactionFitASmallHeap`.

**Cost.** More polls.
