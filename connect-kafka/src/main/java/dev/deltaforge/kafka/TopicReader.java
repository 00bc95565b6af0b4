package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads a range of each partition, and merges the partitions by their messages' timestamps. A key
 * moves to another partition when the topic gets more. Without the merge, a source that is behind
 * could take that key's older message last. For one thread, except for {@link #interrupt}.
 */
final class TopicReader implements AutoCloseable {
  private static final long LARGEST_BATCH_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final long SMALLEST_BATCH_BYTES = Math.min(8 << 20, LARGEST_BATCH_BYTES);
  private static final int MESSAGE_OVERHEAD_BYTES = 200;
  private static final Duration POLL = Duration.ofMillis(200);

  private final String topic;
  private final int fetchBytes;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final List<Partition> partitions = new ArrayList<>();

  /** The partitions that have fetched messages. */
  private final PriorityQueue<Partition> ready =
      new PriorityQueue<>(
          Comparator.comparingLong((Partition it) -> it.fetched.element().timestamp())
              .thenComparingInt(it -> it.id.partition()));

  private String topicId;

  /** Messages in the order in which they count, and the position after them. */
  record Fetched(List<ConsumerRecord<byte[], byte[]>> messages, Offsets to, boolean isLast) {}

  TopicReader(ClientSettings settings, int partitionCount) {
    topic = settings.topic();
    // The merge holds a fetch of every partition, and compressed messages grow several times.
    fetchBytes = (int) Math.min(1 << 20, LARGEST_BATCH_BYTES / 4 / partitionCount);
    consumer =
        new KafkaConsumer<>(
            settings.ofConsumer(fetchBytes),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
  }

  /** Returns about how much heap a message takes. */
  static int sizeOf(ConsumerRecord<?, ?> message) {
    return message.serializedKeySize() + message.serializedValueSize() + MESSAGE_OVERHEAD_BYTES;
  }

  /** Has the brokers confirm that their logs still lead up to these offsets. */
  void begin(Offsets from, List<OffsetAndMetadata> ends) {
    topicId = from.topicId();
    partitions.clear();
    for (int i = 0; i < ends.size(); i++) {
      partitions.add(
          new Partition(new TopicPartition(topic, i), from.next().get(i), ends.get(i).offset()));
    }
    consumer.assign(partitions.stream().map(it -> it.id).toList());
    partitions.forEach(it -> consumer.seek(it.id, it.fetchedTo));
    partitions.forEach(it -> consumer.position(it.id));
  }

  /** Returns the next batch, which grows for as long as nobody waits for it. */
  Fetched next(BooleanSupplier isAwaited) {
    List<ConsumerRecord<byte[], byte[]>> messages = new ArrayList<>();
    fill();
    long bytes = 0;
    while (!ready.isEmpty()
        && bytes < (isAwaited.getAsBoolean() ? SMALLEST_BATCH_BYTES : LARGEST_BATCH_BYTES)) {
      Partition oldest = ready.remove();
      ConsumerRecord<byte[], byte[]> message = oldest.take();
      messages.add(message);
      bytes += sizeOf(message);
      if (!oldest.fetched.isEmpty()) {
        ready.add(oldest);
      } else if (oldest.hasMore()) {
        fill();
      }
    }
    Offsets to = new Offsets(topicId, partitions.stream().map(Partition::position).toList());
    return new Fetched(messages, to, ready.isEmpty());
  }

  void interrupt() {
    consumer.wakeup();
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  /** Fetches until the next message of every partition is known. */
  private void fill() {
    long lastAnswerNanos = System.nanoTime();
    while (partitions.stream().anyMatch(it -> it.hasMore() && it.fetched.isEmpty())) {
      Map<Boolean, List<TopicPartition>> byNeed =
          consumer.assignment().stream().collect(Collectors.partitioningBy(this::needsFetch));
      consumer.pause(byNeed.get(false));
      consumer.resume(byNeed.get(true));
      ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL);
      polled
          .nextOffsets()
          .forEach((id, next) -> partitions.get(id.partition()).add(polled.records(id), next));
      if (!polled.nextOffsets().isEmpty()) {
        lastAnswerNanos = System.nanoTime();
      } else if (System.nanoTime() - lastAnswerNanos > ClientSettings.TIMEOUT.toNanos()) {
        throw new TimeoutException("A partition has sent none of its new messages.");
      }
    }
    ready.clear();
    partitions.stream().filter(it -> !it.fetched.isEmpty()).forEach(ready::add);
  }

  private boolean needsFetch(TopicPartition id) {
    Partition partition = partitions.get(id.partition());
    return partition.hasMore() && partition.bytes <= 2L * fetchBytes;
  }

  private static final class Partition {
    final TopicPartition id;
    final long end;
    final ArrayDeque<ConsumerRecord<byte[], byte[]>> fetched = new ArrayDeque<>();
    long bytes;

    /** Also passes aborted messages, and the markers that end transactions. */
    OffsetAndMetadata fetchedTo;

    Partition(TopicPartition id, OffsetAndMetadata from, long end) {
      this.id = id;
      this.end = end;
      fetchedTo = from;
    }

    boolean hasMore() {
      return fetchedTo.offset() < end;
    }

    void add(List<ConsumerRecord<byte[], byte[]>> messages, OffsetAndMetadata next) {
      for (ConsumerRecord<byte[], byte[]> message : messages) {
        if (message.offset() < end) {
          fetched.add(message);
          bytes += sizeOf(message);
        }
      }
      fetchedTo = new OffsetAndMetadata(Math.min(end, next.offset()), next.leaderEpoch(), "");
    }

    ConsumerRecord<byte[], byte[]> take() {
      bytes -= sizeOf(fetched.element());
      return fetched.remove();
    }

    OffsetAndMetadata position() {
      ConsumerRecord<?, ?> next = fetched.peek();
      return next == null
          ? fetchedTo
          : new OffsetAndMetadata(next.offset(), next.leaderEpoch(), "");
    }
  }
}
