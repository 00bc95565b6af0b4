package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What some consecutive messages show about a topic's keys. A topic may have other keys than its
 * records, such as their hosts. A tombstone then does not say which record to delete.
 */
final class KeyEvidence {
  /** The mark that names the topic's first message whose key is not its record's. */
  private static final String MARK = "other key";

  private ConsumerRecord<?, ?> otherKey;
  private ConsumerRecord<?, ?> firstTombstone;
  private ConsumerRecord<?, ?> tombstoneAfterOtherKey;

  /** Returns a batch's marks, or throws if it has a tombstone after a message with another key. */
  static Map<String, String> marksFor(
      Intake intake, MessageFormat format, List<KeyEvidence> batch) {
    Optional<String> saved = intake.mark(MARK);
    String other = saved.orElse(null);
    for (KeyEvidence part : batch) {
      var tombstone = other == null ? part.tombstoneAfterOtherKey : part.firstTombstone;
      if (other == null && part.hasOtherKey()) {
        other =
            "offset %d of partition %d"
                .formatted(part.otherKey.offset(), part.otherKey.partition());
      }
      if (tombstone != null && format.tombstones() == MessageFormat.Tombstones.CHECK) {
        throw new DeltaForgeException(
            ErrorCode.BAD_INPUT,
            """
            %s is a tombstone, but its key may name no record: the message at %s has another key \
            than its record. The source has stopped. Remove it, and add it again with --option \
            tombstones=delete if tombstones have the input's key %s, or with --option \
            tombstones=skip to go on without them."""
                .formatted(
                    MessageConverter.nameOf(tombstone), other, intake.input().keyShape().names()));
      }
    }
    return other == null || saved.isPresent() ? Map.of() : Map.of(MARK, other);
  }

  boolean hasOtherKey() {
    return otherKey != null;
  }

  void addOtherKey(ConsumerRecord<?, ?> message) {
    otherKey = message;
  }

  void addTombstone(ConsumerRecord<?, ?> message) {
    if (firstTombstone == null) {
      firstTombstone = message;
    }
    if (tombstoneAfterOtherKey == null && hasOtherKey()) {
      tombstoneAfterOtherKey = message;
    }
  }
}
