package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.connect.intake.KeySlots;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;

/**
 * Shows a missed tombstone without trusting a clock or a setting. Unless its value expires, a key
 * leaves a partition only with its tombstone. So a read that passes a gap ends only if the topic
 * still mentions each key whose last message that the source took had a value.
 *
 * <p>Such a key's mark has the place of its first value, so updates write nothing. See {@code
 * journal/kafka-tombstones.md}.
 */
final class TakenKeys {
  private static final String KEY = "key ";

  /** Says that an accepted batch has passed a gap since the last check. */
  private static final String UNCHECKED = "unchecked gap";

  /** Compaction may remove a value for one that came after a reading began. */
  private static final int READINGS = 4;

  private final Intake intake;
  private final Topic topic;
  private final ClientSettings settings;
  private final boolean isCompacted;

  /** How many more keys may be marked. */
  private long room;

  TakenKeys(Intake intake, Topic topic, ClientSettings settings, boolean isCompacted) {
    this.intake = intake;
    this.topic = topic;
    this.settings = settings;
    this.isCompacted = isCompacted;
    room = intake.rewind().isPresent() ? BatchMarks.MOST_HELD : Long.MAX_VALUE;
  }

  /**
   * Adds a batch's keys to its marks. Throws at the end of a read that has missed a tombstone.
   *
   * @param trustsGap whether the batch passes a gap by the declared retention
   */
  void check(TopicReader.Fetched batch, boolean trustsGap, BatchMarks marks)
      throws InterruptedException, ExecutionException {
    mark(batch.messages(), marks);
    boolean isDue = trustsGap || marks.has(UNCHECKED);
    if (isDue && batch.isLast()) {
      long missed = countMissed(marks.added());
      if (missed > 0) {
        throw intake.lost(
            "compaction has removed the tombstones of %,d keys that it had taken, so the topic's delete.retention.ms was below the declared one, or a clock is wrong"
                .formatted(missed));
      }
    }
    if (isDue) {
      marks.put(UNCHECKED, batch.isLast() ? "" : "yes");
    }
  }

  /** Marks cost least in the order of their keys. */
  private void mark(List<ConsumerRecord<byte[], byte[]>> messages, BatchMarks marks) {
    Map<Long, ConsumerRecord<byte[], byte[]>> last = new TreeMap<>(Long::compareUnsigned);
    for (var message : messages) {
      if (message.key() != null && (isCompacted || message.value() == null)) {
        last.put(hashOf(message), message);
      }
    }
    last.forEach(
        (hash, message) -> {
          String name = nameOf(hash);
          boolean isMarked = intake.mark(name).isPresent();
          if (isMarked && message.value() == null) {
            marks.put(name, "");
          } else if (!isMarked && message.value() != null && room-- > 0) {
            marks.put(name, message.partition() + ":" + message.offset());
          }
        });
  }

  private long countMissed(Map<String, String> unsaved)
      throws InterruptedException, ExecutionException {
    var count = new AtomicLong();
    forEachLiveKey(unsaved, (name, place) -> count.incrementAndGet());
    var slots = new KeySlots(count.getAndSet(0));
    while (slots.nextShare()) {
      var unseen = new BitSet();
      forEachLiveKey(
          unsaved,
          (name, place) -> {
            int slot = slots.add(name, 0, name.length);
            if (slot != KeySlots.NONE) {
              unseen.set(slot);
            }
          });
      clearMentioned(slots, unseen);
      if (!unseen.isEmpty()) {
        Offsets earliest = topic.earliest();
        forEachLiveKey(
            unsaved,
            (name, place) -> {
              int slot = slots.find(name);
              if (slot != KeySlots.NONE && unseen.get(slot) && !hasExpired(place, earliest)) {
                count.incrementAndGet();
              }
            });
      }
    }
    return count.get();
  }

  private void clearMentioned(KeySlots slots, BitSet unseen)
      throws InterruptedException, ExecutionException {
    Offsets from = topic.earliest();
    try (var reader = new TopicReader(settings)) {
      for (int i = 0; i < READINGS && !unseen.isEmpty(); i++) {
        reader.begin(from, topic.ends().notBefore(from).next());
        for (boolean isLast = false; !isLast; ) {
          TopicReader.Fetched batch = reader.next();
          batch.messages().stream()
              .filter(it -> it.key() != null)
              .mapToInt(it -> slots.find(nameOf(hashOf(it)).getBytes(UTF_8)))
              .filter(it -> it != KeySlots.NONE)
              .forEach(unseen::clear);
          from = batch.to();
          isLast = batch.isLast();
        }
      }
    } catch (ExecutionException e) {
      // These messages were taken long ago, so their expiry does not cost the position.
      if (e.getCause() instanceof OffsetOutOfRangeException) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "Messages expired while the topic's keys were checked.", e);
      }
      throw e;
    }
  }

  private void forEachLiveKey(Map<String, String> unsaved, BiConsumer<byte[], String> visitor) {
    intake.forEachMarkKey(
        KEY,
        name ->
            intake
                .mark(name)
                .filter(it -> !unsaved.containsKey(name))
                .ifPresent(place -> visitor.accept(name.getBytes(UTF_8), place)));
  }

  private static boolean hasExpired(String place, Offsets earliest) {
    String[] parts = place.split(":", -1);
    return Long.parseLong(parts[1]) < earliest.offsetOf(Integer.parseInt(parts[0]));
  }

  private static long hashOf(ConsumerRecord<byte[], byte[]> message) {
    return Hashing.xxh3_64().hashBytesToLong(message.key()) + message.partition();
  }

  private static String nameOf(long hash) {
    return KEY + HexFormat.of().toHexDigits(hash);
  }
}
