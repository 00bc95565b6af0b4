package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A consumer with the thread that uses it. A consumer decompresses in its caller's thread. */
final class Fetcher implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final int FULL_QUEUE_MILLIS = 2;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final long queueBytes;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          work -> {
            Thread daemon = new Thread(work, "kafka-fetcher");
            daemon.setDaemon(true);
            return daemon;
          });
  private volatile boolean isClosed;

  /** It fills each partition's queue to about {@code queueBytes}. */
  Fetcher(ClientSettings settings, long queueBytes) {
    this.queueBytes = queueBytes;
    // Compressed messages grow several times.
    int fetchBytes = (int) Math.min(1 << 20, queueBytes / 4);
    consumer =
        new KafkaConsumer<>(
            settings.ofConsumer(fetchBytes),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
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
  Future<?> fill(List<PartitionQueue> queues) {
    return thread.submit(
        () -> {
          fetch(queues.stream().collect(Collectors.toMap(it -> it.id, it -> it)));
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

  private void fetch(Map<TopicPartition, PartitionQueue> queues) throws InterruptedException {
    while (!isClosed && !queues.values().stream().allMatch(PartitionQueue::isFetched)) {
      Map<Boolean, List<TopicPartition>> byNeed =
          queues.keySet().stream()
              .collect(Collectors.partitioningBy(id -> needsMore(queues.get(id))));
      if (byNeed.get(true).isEmpty()) {
        Thread.sleep(FULL_QUEUE_MILLIS);
        continue;
      }
      consumer.pause(byNeed.get(false));
      consumer.resume(byNeed.get(true));
      ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL);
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

  private boolean needsMore(PartitionQueue queue) {
    return !queue.isFetched() && queue.queuedBytes() <= queueBytes;
  }
}
