package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/**
 * One partition's messages on their way from the thread that fetches to the one that merges. A
 * large message for which the heap has no room is <i>deferred</i>: the queue keeps only its
 * timestamp, and it is fetched again when the merge has come to it.
 */
final class PartitionQueue {
  private static final int MESSAGE_OVERHEAD_BYTES = 200;
  private static final int HEADER_OVERHEAD_BYTES = 100;

  final TopicPartition id;
  private final long end;
  private final ReadMemory memory;
  private final BlockingQueue<Fetch> fetches = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  private volatile long lastFetchNanos = System.nanoTime();

  private volatile boolean isDeferring;

  /** These three are only for the fetching thread. */
  private OffsetAndMetadata fetchedTo;

  private boolean startsAtDeferred;
  private int largestMessageBytes;

  /** Only for the merging thread: the rest of a fetch. */
  private Fetch current;

  /**
   * Some messages in a row.
   *
   * @param largeBytes the size of the last one if it exceeds the partition's share, or else 0
   * @param next also passes aborted messages, and the markers that end transactions
   * @param deferred the timestamp of the message at {@code next}, if that one is deferred
   */
  private record Fetch(
      Queue<ConsumerRecord<byte[], byte[]>> messages,
      long bytes,
      long largeBytes,
      OffsetAndMetadata next,
      OptionalLong deferred) {
    static Fetch empty(OffsetAndMetadata next) {
      return new Fetch(new ArrayDeque<>(), 0, 0, next, OptionalLong.empty());
    }
  }

  PartitionQueue(TopicPartition id, OffsetAndMetadata from, long end, ReadMemory memory) {
    this.id = id;
    this.end = end;
    this.memory = memory;
    fetchedTo = from;
    current = Fetch.empty(from);
  }

  /** Returns about how much heap a message takes. */
  static int sizeOf(ConsumerRecord<?, ?> message) {
    return message.serializedKeySize()
        + message.serializedValueSize()
        + sizeOf(message.headers())
        + MESSAGE_OVERHEAD_BYTES;
  }

  /** It reads each key and value, without which a header would keep its whole fetch alive. */
  static int sizeOf(Headers headers) {
    int bytes = 0;
    for (Header header : headers) {
      bytes += header.key().length() + HEADER_OVERHEAD_BYTES;
      bytes += header.value() == null ? 0 : header.value().length;
    }
    return bytes;
  }

  boolean isFetched() {
    return fetchedTo.offset() == end;
  }

  /** Returns where the next fetch must start. */
  OffsetAndMetadata fetchedTo() {
    return fetchedTo;
  }

  /** Returns whether fetches must wait for the merge to {@link #demand} a message. */
  boolean isDeferring() {
    return isDeferring;
  }

  /** Fetches that have only aborted messages also show that the broker is there. */
  boolean isSilent() {
    return System.nanoTime() - lastFetchNanos > ClientSettings.TIMEOUT.toNanos();
  }

  int largestMessageBytes() {
    return largestMessageBytes;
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
    long largeBytes = 0;
    OptionalLong deferred = OptionalLong.empty();
    for (ConsumerRecord<byte[], byte[]> message : messages) {
      if (message.offset() >= end) {
        break;
      }
      int size = sizeOf(message);
      largestMessageBytes = Math.max(largestMessageBytes, size);
      boolean isFull = bytes >= mostBytes;
      if (isFull || (size > mostBytes && !startsAtDeferred && !memory.hasRoomFor(size))) {
        next = new OffsetAndMetadata(message.offset(), message.leaderEpoch(), "");
        deferred = isFull ? OptionalLong.empty() : OptionalLong.of(message.timestamp());
        startsAtDeferred = deferred.isPresent();
        break;
      }
      wanted.add(message);
      bytes += size;
      largeBytes = size > mostBytes ? size : 0;
      startsAtDeferred = false;
    }
    fetchedTo = new OffsetAndMetadata(Math.min(end, next.offset()), next.leaderEpoch(), "");
    isDeferring = deferred.isPresent();
    memory.count(largeBytes);
    queuedBytes.addAndGet(bytes);
    lastFetchNanos = System.nanoTime();
    fetches.add(new Fetch(wanted, bytes, largeBytes, fetchedTo, deferred));
    return next;
  }

  /** Returns whether it {@link #hasHead} or has ended, and waits so long for each fetch. */
  boolean awaitHead(Duration patience) throws InterruptedException {
    while (!hasHead() && current.next.offset() < end) {
      Fetch fetch = fetches.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
      if (fetch == null) {
        return false;
      }
      queuedBytes.addAndGet(-fetch.bytes);
      current = fetch;
    }
    return true;
  }

  /** Returns whether the next message is here or deferred. */
  boolean hasHead() {
    return head() != null || current.deferred.isPresent();
  }

  long headTimestamp() {
    return head() != null ? head().timestamp() : current.deferred.getAsLong();
  }

  /** Has the deferred head fetched. Compaction may have put a later message in its place. */
  void demand() {
    current = Fetch.empty(current.next);
    isDeferring = false;
  }

  /** Returns the next message, or null if there is none or it is deferred. */
  ConsumerRecord<byte[], byte[]> head() {
    return current.messages.peek();
  }

  ConsumerRecord<byte[], byte[]> take() {
    if (current.messages.size() == 1) {
      memory.count(-current.largeBytes);
    }
    return current.messages.remove();
  }

  /** Returns the position after the messages that were taken. */
  OffsetAndMetadata position() {
    return head() == null
        ? current.next
        : new OffsetAndMetadata(head().offset(), head().leaderEpoch(), "");
  }
}
