package dev.deltaforge.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.formats.ingest.HashFile;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Marks each key of each partition whose last message that the source read has a value. Unless that
 * value expires, the key leaves its partition only with a tombstone, whoever else writes to the
 * input. A mark has the partition and the offset of the first such value, so updates write nothing.
 *
 * @param era see {@link Notes#era}
 * @param step the batch up to which the marks count
 */
record TakenKeys(Intake intake, long era, long step) {
  static final long NEWEST = Long.MAX_VALUE;

  static long hashOf(ConsumerRecord<byte[], byte[]> message) {
    return Hashing.xxh3_64().hashBytesToLong(message.key()) + message.partition();
  }

  /** Returns the marks that the next batch changes. Only a compacted topic's keys get any. */
  Map<String, String> changesBy(List<ConsumerRecord<byte[], byte[]>> batch, boolean isCompacted) {
    Map<Long, ConsumerRecord<byte[], byte[]>> last = new TreeMap<>(Long::compareUnsigned);
    for (var message : batch) {
      if (message.key() != null && (isCompacted || message.value() == null)) {
        last.put(hashOf(message), message);
      }
    }
    Map<String, String> changes = new HashMap<>();
    last.forEach(
        (hash, message) -> {
          String name = nameOf(hash);
          boolean hasValue = message.value() != null;
          if (intake.mark(name).isPresent() != hasValue) {
            changes.put(name, hasValue ? message.partition() + ":" + message.offset() : "");
          }
        });
    return changes;
  }

  /** Counts the keys that the topic's messages lack, though they have not expired. */
  long countVanished(HashFile inTopic, Offsets earliest) {
    var count = new AtomicLong();
    Set<Long> slice = new LinkedHashSet<>();
    Runnable compare =
        () -> {
          inTopic.removeFrom(slice);
          count.addAndGet(slice.stream().filter(it -> mustRemain(it, earliest)).count());
          slice.clear();
        };
    String prefix = prefix();
    intake.forEachMarkKey(
        prefix,
        name -> {
          slice.add(HexFormat.fromHexDigitsToLong(name, prefix.length(), name.length()));
          if (slice.size() >= HashFile.KEYS_IN_A_SLICE) {
            compare.run();
          }
        });
    compare.run();
    return count.get();
  }

  private boolean mustRemain(long hash, Offsets earliest) {
    return intake
        .markAfter(step, nameOf(hash))
        .map(place -> place.split(":", -1))
        .filter(it -> Long.parseLong(it[1]) >= earliest.offsetOf(Integer.parseInt(it[0])))
        .isPresent();
  }

  private String nameOf(long hash) {
    return prefix() + HexFormat.of().toHexDigits(hash);
  }

  private String prefix() {
    return "/key/" + era + "/";
  }
}
