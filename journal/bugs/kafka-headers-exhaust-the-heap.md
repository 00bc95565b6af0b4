# Kafka's headers exhausted the heap

**Found by** an independent trial of the sources.

**How it showed.** With 512 MB, a source never took a backlog of 12,000 small messages that each had a header of 80 KB.

**Cause.** A message's size was that of its key and value. An unread header also kept its whole fetch alive.

**Fix.** `PartitionQueue.sizeOf` reads and counts the headers, and so does the limit on a poll.

**Test.** `PartitionQueueTest.headersCountTowardAMessagesSize`, and `qa/defects/sources/kafka-headers-exhaust-the-heap.py`.

**Cost.** Every header is copied once.
