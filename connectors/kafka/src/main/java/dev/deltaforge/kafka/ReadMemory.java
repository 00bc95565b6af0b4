package dev.deltaforge.kafka;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** One read's share of the heap, which shrinks while more than two topics are read. Thread-safe. */
final class ReadMemory implements AutoCloseable {
  private static final Set<ReadMemory> OPEN = ConcurrentHashMap.newKeySet();

  private final long mostBytes;
  private final int partitions;
  private final AtomicLong largeMessagesBytes = new AtomicLong();

  ReadMemory(long mostBytes, int partitions) {
    this.partitions = partitions;
    this.mostBytes = mostBytes;
    OPEN.add(this);
  }

  /** Returns how much a batch may take. So may the queues, the polls and the large messages. */
  long bytes() {
    return 2 * mostBytes / Math.max(2, OPEN.size());
  }

  long bytesForEachPartition() {
    return Math.max(1, bytes() / partitions);
  }

  /** Returns whether a message that is too large for its partition's share can wait in the heap. */
  boolean hasRoomFor(long messageBytes) {
    return largeMessagesBytes.get() + messageBytes <= bytes();
  }

  /** Counts such a message, or with a negative size no longer does. */
  void count(long messageBytes) {
    largeMessagesBytes.addAndGet(messageBytes);
  }

  @Override
  public void close() {
    OPEN.remove(this);
  }
}
