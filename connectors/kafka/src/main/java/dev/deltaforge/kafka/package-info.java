/**
 * The source for a Kafka topic whose messages are JSON records or Debezium's change events.
 *
 * <p>Only committed transactions count, so an open one holds up its partition, or the whole source
 * if a record behind it has changed partitions. A version may reflect part of a committed
 * transaction. A topic may have about 1,000 partitions.
 *
 * <p>Kafka keeps no history of {@code delete.retention.ms}, and a removed tombstone leaves only a
 * gap in the offsets. So a gap is passed only if the source had caught up within half of the
 * declared time. Compaction works by partition, so a deleted key's value can outlast its tombstone
 * if the key has changed partitions.
 */
package dev.deltaforge.kafka;
