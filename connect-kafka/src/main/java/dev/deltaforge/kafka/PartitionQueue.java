package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** One partition's messages on their way from the thread that fetches to the one that merges. */
final class PartitionQueue {
  private static final int MESSAGE_OVERHEAD_BYTES = 200;

  final TopicPartition id;
  private final long end;
  private final BlockingQueue<Fetch> fetches = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  private volatile long lastFetchNanos = System.nanoTime();

  /** Only for the fetching thread. */
  private long fetchedTo;

  /** These two are only for the merging thread: the rest of a fetch, and where that ends. */
  private Queue<ConsumerRecord<byte[], byte[]>> current = new ArrayDeque<>();

  private OffsetAndMetadata currentEnd;

  /** {@code next} also passes aborted messages, and the markers that end transactions. */
  private record Fetch(
      Queue<ConsumerRecord<byte[], byte[]>> messages, long bytes, OffsetAndMetadata next) {}

  PartitionQueue(TopicPartition id, OffsetAndMetadata from, long end) {
    this.id = id;
    this.end = end;
    fetchedTo = from.offset();
    currentEnd = from;
  }

  /** Returns about how much heap a message takes. */
  static int sizeOf(ConsumerRecord<?, ?> message) {
    return message.serializedKeySize() + message.serializedValueSize() + MESSAGE_OVERHEAD_BYTES;
  }

  boolean isFetched() {
    return fetchedTo == end;
  }

  /** Fetches that have only aborted messages also show that the broker is there. */
  boolean isSilent() {
    return System.nanoTime() - lastFetchNanos > ClientSettings.TIMEOUT.toNanos();
  }

  long queuedBytes() {
    return queuedBytes.get();
  }

  /**
   * Keeps about {@code mostBytes} of a fetch, and returns where the next one must start. A broker
   * sends a producer's batch whole, and one of those for each partition may not fit the heap.
   */
  OffsetAndMetadata add(
      List<ConsumerRecord<byte[], byte[]>> messages, OffsetAndMetadata after, long mostBytes) {
    OffsetAndMetadata next = after;
    Queue<ConsumerRecord<byte[], byte[]>> wanted = new ArrayDeque<>(messages.size());
    long bytes = 0;
    for (ConsumerRecord<byte[], byte[]> message : messages) {
      if (bytes >= mostBytes && message.offset() < end) {
        next = new OffsetAndMetadata(message.offset(), message.leaderEpoch(), "");
        break;
      } else if (message.offset() < end) {
        wanted.add(message);
        bytes += sizeOf(message);
      }
    }
    fetchedTo = Math.min(end, next.offset());
    queuedBytes.addAndGet(bytes);
    lastFetchNanos = System.nanoTime();
    fetches.add(new Fetch(wanted, bytes, new OffsetAndMetadata(fetchedTo, next.leaderEpoch(), "")));
    return next;
  }

  /** Returns whether it has a {@link #head} or has ended, and waits so long for each fetch. */
  boolean awaitHead(Duration patience) throws InterruptedException {
    while (current.isEmpty() && currentEnd.offset() < end) {
      Fetch fetch = fetches.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
      if (fetch == null) {
        return false;
      }
      queuedBytes.addAndGet(-fetch.bytes);
      current = fetch.messages;
      currentEnd = fetch.next;
    }
    return true;
  }

  /** Returns the next message, or null. */
  ConsumerRecord<byte[], byte[]> head() {
    return current.peek();
  }

  ConsumerRecord<byte[], byte[]> take() {
    return current.remove();
  }

  /** Returns the position after the messages that were taken. */
  OffsetAndMetadata position() {
    return current.isEmpty()
        ? currentEnd
        : new OffsetAndMetadata(head().offset(), head().leaderEpoch(), "");
  }
}
