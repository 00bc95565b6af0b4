# A backlog of large Kafka messages exhausted the heap

**Found by** an independent trial of the sources.

**How it showed.** With 256 MB, a source never took 600 messages of 500 KB, if they lay in 300 partitions or compressed well.

**Cause.** The merge held each partition's next message, whatever its size. The consumer kept a further fetch for each paused partition, also in the check of witnesses. And a poll unpacked up to 2,000 messages.

**Fix.** Messages over their partition's share have [a common budget](../memory-shares.md). Beyond it, a queue keeps only the timestamp, and the message is fetched again in its turn. A partition without room for a fetch is unassigned, not paused. `PollLimit` ends a poll by its bytes. More than two sources at once share the memory of two.

**Test.** `PartitionQueueTest`, and `qa/defects/sources/a-backlog-of-large-kafka-messages-exhausts-the-heap.py`. `KafkaSourceIT.largeMessagesOfManyPartitionsAreAllTakenInOrder` checks the order against a broker.

**Cost.** A deferred message crosses the network at least twice, and costs a round trip of its own. With more than one partition for each 32 MiB of heap, what was fetched ahead may be discarded.
