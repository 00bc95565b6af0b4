package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The part of a position that has a hash of each partition's last taken message. A broker that was
 * restored from a backup uses offsets and leader epochs again, so only a message can show that.
 */
final class LastMessageHashes {
  /** For each partition, how far before the next offset the message lies, and its hash. */
  private static final String KEY = "last";

  private static final String NONE = "-";
  private static final int HASHES = 36 * 36 * 36 * 36;
  private static final Duration POLL = Duration.ofMillis(20);

  private record Witness(long offset, String hash) {
    static Witness of(ConsumerRecord<byte[], byte[]> message) {
      long hash = message.timestamp() * 1_000_003 + Arrays.hashCode(message.value());
      return new Witness(message.offset(), Integer.toString(Math.floorMod(hash, HASHES), 36));
    }
  }

  private LastMessageHashes() {}

  /** Returns the whole position that follows a batch. */
  static Map<String, String> positionAfter(Map<String, String> before, TopicReader.Fetched batch) {
    Map<Integer, ConsumerRecord<byte[], byte[]>> last = new HashMap<>();
    batch.messages().forEach(it -> last.put(it.partition(), it));
    Map<Integer, Witness> all = in(before);
    last.forEach((partition, message) -> all.put(partition, Witness.of(message)));
    List<String> words = new ArrayList<>();
    for (int i = 0; i < batch.to().next().size(); i++) {
      Witness it = all.get(i);
      words.add(
          it == null ? NONE : (batch.to().next().get(i).offset() - it.offset) + ":" + it.hash);
    }
    Map<String, String> position = new HashMap<>(batch.to().position());
    position.put(KEY, String.join(" ", words));
    return position;
  }

  /**
   * Returns a partition that has another message in a witness's place. One that is gone proves
   * nothing.
   */
  static OptionalInt firstReplaced(ClientSettings settings, Map<String, String> position) {
    Map<TopicPartition, Witness> open = new HashMap<>();
    in(position).forEach((i, it) -> open.put(new TopicPartition(settings.topic(), i), it));
    if (open.isEmpty()) {
      return OptionalInt.empty();
    }
    Map<String, Object> config = new HashMap<>(settings.ofConsumer(1));
    config.putAll(Map.of("auto.offset.reset", "latest", "max.poll.records", 1));
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(open.keySet());
      open.forEach((id, it) -> consumer.seek(id, it.offset));
      long lastNanos = System.nanoTime();
      while (!open.isEmpty()) {
        var messages = consumer.poll(POLL);
        for (var message : messages) {
          lastNanos = System.nanoTime();
          Witness saved = open.get(new TopicPartition(message.topic(), message.partition()));
          if (message.offset() == saved.offset && !Witness.of(message).equals(saved)) {
            return OptionalInt.of(message.partition());
          }
        }
        List<TopicPartition> passed =
            (messages.isEmpty() ? open.keySet() : messages.partitions())
                .stream().filter(id -> consumer.position(id) > open.get(id).offset).toList();
        passed.forEach(open::remove);
        if (!passed.isEmpty() && !open.isEmpty()) {
          // For a paused partition, the consumer would keep the batch that it has fetched ahead.
          consumer.assign(open.keySet());
        }
        if (!open.isEmpty() && System.nanoTime() - lastNanos > ClientSettings.TIMEOUT.toNanos()) {
          throw new TimeoutException("These partitions send no messages: " + open.keySet());
        }
      }
    }
    return OptionalInt.empty();
  }

  private static Map<Integer, Witness> in(Map<String, String> position) {
    Map<Integer, Witness> all = new HashMap<>();
    if (position.containsKey(KEY)) {
      Offsets offsets = Offsets.of(position);
      String[] words = position.get(KEY).split(" ", -1);
      for (int i = 0; i < words.length; i++) {
        if (!words[i].equals(NONE)) {
          String[] parts = words[i].split(":", -1);
          all.put(
              i, new Witness(offsets.next().get(i).offset() - Long.parseLong(parts[0]), parts[1]));
        }
      }
    }
    return all;
  }
}
