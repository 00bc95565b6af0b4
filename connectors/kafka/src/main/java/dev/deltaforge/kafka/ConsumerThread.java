package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A consumer with the thread that uses it. A consumer decompresses in its caller's thread. */
final class ConsumerThread implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final int FULL_QUEUE_MILLIS = 2;
  private static final int POLLS_AT_ONCE = 8;

  /** A broker sends a producer's batch whole, and by default takes one of about this size. */
  private static final int LARGEST_FETCH_BYTES = 1 << 20;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final PollLimit pollLimit = new PollLimit();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          work -> {
            Thread daemon = new Thread(work, "kafka-fetcher");
            daemon.setDaemon(true);
            return daemon;
          });
  private volatile boolean isClosed;

  /** It fills each partition's queue to about {@code queueBytes}, or less. */
  ConsumerThread(ClientSettings settings, long queueBytes) {
    // Compressed messages grow several times.
    int fetchBytes = (int) Math.min(LARGEST_FETCH_BYTES, queueBytes / 4);
    consumer = new KafkaConsumer<>(settings.ofConsumer(fetchBytes), pollLimit, pollLimit);
  }

  /** Has the brokers confirm that their logs still lead up to the queues' positions. */
  Future<?> seek(List<PartitionQueue> queues) {
    return thread.submit(
        () -> {
          consumer.assign(queues.stream().map(it -> it.id).toList());
          queues.forEach(it -> consumer.seek(it.id, it.position()));
          queues.forEach(it -> consumer.position(it.id));
        });
  }

  /** Starts to fetch each partition up to its queue's end. */
  Future<?> fill(List<PartitionQueue> queues, ReadMemory memory) {
    return thread.submit(
        () -> {
          fetch(queues.stream().collect(Collectors.toMap(it -> it.id, it -> it)), memory);
          return null;
        });
  }

  @Override
  public void close() {
    isClosed = true;
    consumer.wakeup();
    thread.execute(() -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
    thread.shutdown();
  }

  private void fetch(Map<TopicPartition, PartitionQueue> queues, ReadMemory memory)
      throws InterruptedException {
    while (!isClosed && !queues.values().stream().allMatch(PartitionQueue::isFetched)) {
      long queueBytes = memory.bytesForEachPartition();
      Set<TopicPartition> needy =
          queues.keySet().stream()
              .filter(id -> needsMore(queues.get(id), queueBytes))
              .collect(Collectors.toSet());
      if (needy.isEmpty()) {
        Thread.sleep(FULL_QUEUE_MILLIS);
        continue;
      }
      fetchOnly(needy, queues, queueBytes);
      ConsumerRecords<byte[], byte[]> polled =
          pollLimit.poll(consumer, POLL, memory.bytes() / POLLS_AT_ONCE);
      polled
          .nextOffsets()
          .forEach(
              (id, after) -> {
                OffsetAndMetadata next = queues.get(id).add(polled.records(id), after, queueBytes);
                if (!next.equals(after)) {
                  consumer.seek(id, next);
                }
              });
    }
  }

  /**
   * A consumer keeps a whole fetch for each paused partition. So it is left only the partitions
   * whose share has room for that.
   */
  private void fetchOnly(
      Set<TopicPartition> needy, Map<TopicPartition, PartitionQueue> queues, long queueBytes) {
    List<TopicPartition> paused =
        queues.values().stream()
            .filter(it -> Math.max(LARGEST_FETCH_BYTES, it.largestMessageBytes()) <= queueBytes)
            .map(it -> it.id)
            .filter(id -> !needy.contains(id))
            .toList();
    Set<TopicPartition> kept = new HashSet<>(needy);
    kept.addAll(paused);
    Set<TopicPartition> before = consumer.assignment();
    if (!kept.equals(before)) {
      consumer.assign(kept);
      kept.stream()
          .filter(id -> !before.contains(id))
          .forEach(id -> consumer.seek(id, queues.get(id).fetchedTo()));
    }
    consumer.pause(paused);
    consumer.resume(needy);
  }

  private static boolean needsMore(PartitionQueue queue, long queueBytes) {
    return !queue.isFetched() && !queue.isDeferring() && queue.queuedBytes() <= queueBytes;
  }
}
