package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The keys of the records that lie beyond a read's end, as behind an open transaction. A newer
 * message of such a record in another partition must wait, or the older one would be taken last.
 */
final class HeldKeys implements AutoCloseable {
  private static final long MOST_MESSAGES = Runtime.getRuntime().maxMemory() / 32 / 200;
  private static final int FETCH_BYTES = 64 << 10;
  private static final int POLL_BYTES = 1 << 20;
  private static final Duration POLL = Duration.ofMillis(20);

  private final ClientSettings settings;
  private final PollLimit pollLimit = new PollLimit();

  /** By the hash of the key. A collision only makes a message wait. */
  private final Map<Integer, Deque<Held>> byKey = new HashMap<>();

  private final Map<Integer, Map<Integer, Long>> oldestByKey = new HashMap<>();
  private final Map<Integer, Long> readTo = new HashMap<>();
  private KafkaConsumer<byte[], byte[]> consumer;
  private RecordHashes hashes;
  private List<Object> generation = List.of();

  /**
   * If there are too many to remember, or one cannot be read, any key may be held from this time
   * on.
   */
  private long unknownFromMillis;

  private long oldestMillis;

  private record Held(int partition, long offset, long millis) {}

  HeldKeys(ClientSettings settings) {
    this.settings = settings;
  }

  /** Learns the messages between a read's ends and the partitions' high watermarks. */
  void update(Offsets ends, Offsets watermarks, RecordHashes hashes) {
    this.hashes = hashes;
    // Another topic or leader may have other messages at the same offsets.
    List<Object> current = List.of(ends.topicId(), watermarks.epochs(), hashes.key());
    if (!current.equals(generation)) {
      close();
      generation = current;
    }
    byKey.values().forEach(all -> all.removeIf(it -> it.offset < ends.offsetOf(it.partition)));
    byKey.values().removeIf(Deque::isEmpty);
    oldestByKey.clear();
    unknownFromMillis = Long.MAX_VALUE;
    Map<TopicPartition, Long> open = new HashMap<>();
    for (int i = 0; i < ends.next().size(); i++) {
      if (readTo.merge(i, ends.offsetOf(i), Math::max) < watermarks.offsetOf(i)) {
        open.put(new TopicPartition(settings.topic(), i), watermarks.offsetOf(i));
      }
    }
    if (!open.isEmpty() && ends.next().size() > 1) {
      read(open);
    }
    oldestMillis = oldestOf(byKey.values());
    if (byKey.containsKey(RecordHashes.UNKNOWN)) {
      unknownFromMillis =
          Math.min(unknownFromMillis, oldestOf(List.of(byKey.get(RecordHashes.UNKNOWN))));
    }
  }

  private static long oldestOf(Collection<Deque<Held>> all) {
    return all.stream().flatMap(Deque::stream).mapToLong(Held::millis).min().orElse(0);
  }

  boolean holdsUp(ConsumerRecord<byte[], byte[]> message) {
    return !byKey.isEmpty()
        && message.timestamp() > oldestMillis
        && hashes.of(message).stream().anyMatch(key -> holdsUp(message, key));
  }

  private boolean holdsUp(ConsumerRecord<byte[], byte[]> message, int key) {
    return key == RecordHashes.UNKNOWN
        || message.timestamp() > unknownFromMillis
        || (byKey.containsKey(key)
            && oldestByKey.computeIfAbsent(key, this::oldestByPartition).entrySet().stream()
                .anyMatch(
                    it ->
                        it.getKey() != message.partition() && it.getValue() < message.timestamp()));
  }

  private Map<Integer, Long> oldestByPartition(int key) {
    return byKey.get(key).stream()
        .collect(Collectors.toMap(Held::partition, Held::millis, Math::min));
  }

  @Override
  public void close() {
    byKey.clear();
    readTo.clear();
    if (consumer != null) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      consumer = null;
    }
  }

  private void read(Map<TopicPartition, Long> open) {
    if (consumer == null) {
      Map<String, Object> config = new HashMap<>(settings.ofConsumer(FETCH_BYTES));
      config.putAll(Map.of("isolation.level", "read_uncommitted", "fetch.max.bytes", 1 << 20));
      consumer = new KafkaConsumer<>(config, pollLimit, pollLimit);
    }
    consumer.assign(open.keySet());
    consumer.resume(open.keySet());
    open.keySet().forEach(id -> consumer.seek(id, readTo.get(id.partition())));
    long count = byKey.values().stream().mapToLong(Deque::size).sum();
    for (long lastNanos = System.nanoTime(); !open.isEmpty(); ) {
      if (count >= MOST_MESSAGES) {
        unknownFromMillis = oldestOf(byKey.values());
        return;
      }
      count += poll();
      for (TopicPartition id : List.copyOf(open.keySet())) {
        long position = consumer.position(id);
        if (readTo.put(id.partition(), position) < position) {
          lastNanos = System.nanoTime();
        }
        if (position >= open.get(id)) {
          consumer.pause(List.of(id));
          open.remove(id);
        }
      }
      if (System.nanoTime() - lastNanos > ClientSettings.TIMEOUT.toNanos()) {
        throw new TimeoutException("These partitions send no messages: " + open.keySet());
      }
    }
  }

  /** Returns how many entries it has added. */
  private int poll() {
    int added = 0;
    try {
      for (var message : pollLimit.poll(consumer, POLL, POLL_BYTES)) {
        for (int key : hashes.of(message)) {
          byKey
              .computeIfAbsent(key, any -> new ArrayDeque<>(1))
              .add(new Held(message.partition(), message.offset(), message.timestamp()));
          added++;
        }
      }
    } catch (OffsetOutOfRangeException e) {
      // These offsets are not the source's position, so that is not shown to be lost.
      throw new KafkaException(e);
    }
    return added;
  }
}
