package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads a range of each partition, and merges the partitions by their messages' timestamps. A key
 * moves to another partition when the topic gets more. Without the merge, a source that is behind
 * could take that key's older message last. For one thread, while others fetch ahead of it.
 */
final class TopicReader implements AutoCloseable {
  /** A batch may take so much heap, and so may the queues together. */
  private static final long LARGEST_BATCH_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int MOST_FETCHERS = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final Duration CHECK_FETCHERS = Duration.ofMillis(100);

  private final ClientSettings settings;
  private final List<ConsumerThread> fetchers = new ArrayList<>();
  private List<Future<?>> fetching = List.of();
  private List<PartitionQueue> queues;
  private String topicId;
  private ReadMemory memory;

  /**
   * Messages in the order in which they count, and the position after them.
   *
   * @param heldUp the message before which the read has ended early, or null
   */
  record Fetched(
      List<ConsumerRecord<byte[], byte[]>> messages,
      Offsets to,
      boolean isLast,
      ConsumerRecord<byte[], byte[]> heldUp) {}

  TopicReader(ClientSettings settings) {
    this.settings = settings;
  }

  /** Starts a read, once the one before it has ended. */
  void begin(Offsets from, List<OffsetAndMetadata> ends)
      throws InterruptedException, ExecutionException {
    if (!isAt(from) || fetchers.isEmpty()) {
      // The consumers may hold messages of another topic, or be too few.
      close();
      while (fetchers.size() < Math.min(MOST_FETCHERS, ends.size())) {
        fetchers.add(new ConsumerThread(settings, LARGEST_BATCH_BYTES / ends.size()));
      }
    }
    releaseMemory();
    memory = new ReadMemory(LARGEST_BATCH_BYTES, ends.size());
    topicId = from.topicId();
    queues =
        IntStream.range(0, ends.size())
            .mapToObj(
                i ->
                    new PartitionQueue(
                        new TopicPartition(settings.topic(), i),
                        from.next().get(i),
                        ends.get(i).offset(),
                        memory))
            .toList();
    for (Future<?> seeking : onEachFetcher(ConsumerThread::seek)) {
      seeking.get();
    }
    fetching = onEachFetcher((fetcher, own) -> fetcher.fill(own, memory));
  }

  boolean isAt(Offsets offsets) {
    return queues != null && position().equals(offsets);
  }

  /** Returns the next batch. It has what was fetched meanwhile, so a slow store gets large ones. */
  Fetched next() throws InterruptedException, ExecutionException {
    return next(message -> false);
  }

  /** As the other {@code next}, but ends the read at the first message that must wait. */
  Fetched next(Predicate<ConsumerRecord<byte[], byte[]>> mustWait)
      throws InterruptedException, ExecutionException {
    var byAge =
        new PriorityQueue<>(
            Comparator.comparingLong(PartitionQueue::headTimestamp)
                .thenComparingInt(it -> it.id.partition()));
    for (PartitionQueue queue : queues) {
      if (hasNext(queue)) {
        byAge.add(queue);
      }
    }
    List<ConsumerRecord<byte[], byte[]>> messages = new ArrayList<>();
    long largestBytes = memory.bytes();
    ConsumerRecord<byte[], byte[]> heldUp = null;
    for (long bytes = 0; !byAge.isEmpty(); ) {
      PartitionQueue oldest = byAge.remove();
      if (oldest.head() == null) {
        oldest.demand();
      } else if (mustWait.test(oldest.head())) {
        heldUp = oldest.head();
        break;
      } else {
        bytes += PartitionQueue.sizeOf(oldest.head());
        messages.add(oldest.take());
      }
      if (bytes >= (oldest.awaitHead(Duration.ZERO) ? largestBytes : largestBytes / 8)) {
        return new Fetched(messages, position(), /* isLast= */ false, null);
      } else if (hasNext(oldest)) {
        byAge.add(oldest);
      }
    }
    if (heldUp == null) {
      releaseMemory();
    } else {
      close();
    }
    return new Fetched(messages, position(), /* isLast= */ true, heldUp);
  }

  @Override
  public void close() {
    fetchers.forEach(ConsumerThread::close);
    fetchers.clear();
    releaseMemory();
  }

  private void releaseMemory() {
    if (memory != null) {
      memory.close();
    }
  }

  private boolean hasNext(PartitionQueue queue) throws InterruptedException, ExecutionException {
    for (long waits = 1; !queue.awaitHead(CHECK_FETCHERS); waits++) {
      for (Future<?> fetcher : fetching) {
        if (fetcher.isDone()) {
          fetcher.get();
        }
      }
      if (waits > ClientSettings.TIMEOUT.dividedBy(CHECK_FETCHERS) && queue.isSilent()) {
        throw new TimeoutException(
            "Partition %d sends none of its new messages.".formatted(queue.id.partition()));
      }
    }
    return queue.hasHead();
  }

  private Offsets position() {
    return new Offsets(topicId, queues.stream().map(PartitionQueue::position).toList());
  }

  private List<Future<?>> onEachFetcher(
      BiFunction<ConsumerThread, List<PartitionQueue>, Future<?>> work) {
    List<Future<?>> started = new ArrayList<>();
    queues.stream()
        .collect(Collectors.groupingBy(it -> it.id.partition() % fetchers.size()))
        .forEach((number, own) -> started.add(work.apply(fetchers.get(number), own)));
    return started;
  }
}
