package dev.deltaforge.kafka;

import static dev.deltaforge.kafka.KafkaErrors.addAgainWith;

import dev.deltaforge.connect.source.Intake;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Judges one batch's messages, in their order, by what the topic has shown before them. That is
 * kept in marks, so it is committed, and rolled back, with the records.
 */
final class TopicHistory {
  /** Names the topic's first message whose key is not its record's, but perhaps its host. */
  private static final String OTHER_KEY = "other key";

  private static final String TEXT_KEYS = "text keys";
  private static final String JSON_KEYS = "json keys";
  private static final String SNAPSHOT = "snapshot ";

  private final MessageFormat format;
  private final BatchMarks marks;
  private final Predicate<MessageChange> beginsProof;
  private boolean hasBegun;

  /**
   * Begins a batch.
   *
   * @param hasBegun whether any message came before it
   * @param beginsProof see {@link RowHistory#beginsProof}
   */
  TopicHistory(
      MessageFormat format,
      BatchMarks marks,
      boolean hasBegun,
      Predicate<MessageChange> beginsProof) {
    this.beginsProof = beginsProof;
    this.format = format;
    this.marks = marks;
    this.hasBegun = hasBegun;
  }

  /** A reload undoes the mark, and compaction may have removed the message that set it. */
  static boolean hasHadOtherKeys(Intake intake) {
    return intake.mark(OTHER_KEY).isPresent() || !intake.markHistory(OTHER_KEY).isEmpty();
  }

  /** Words the way to say that no delete was missed before a snapshot. */
  static String vouchFor(String snapshot, ConnectorSettings settings) {
    List<String> vouched = new ArrayList<>(settings.snapshots());
    vouched.add(snapshot);
    return addAgainWith(ConnectorSettings.SNAPSHOTS + "=" + String.join(",", vouched));
  }

  /** Returns the next message's line, or throws why the source stops there. */
  byte[] lineOf(MessageChange change) {
    if (change.refusal != null) {
      throw change.refusal;
    }
    noteKey(change);
    checkSnapshot(change);
    hasBegun = true;
    return change.isTombstone ? lineOfTombstone(change) : change.line;
  }

  private void noteKey(MessageChange change) {
    if (change.keyForm == MessageKeys.Form.TEXT) {
      marks.set(TEXT_KEYS);
    } else if (change.keyForm == MessageKeys.Form.JSON) {
      marks.set(JSON_KEYS);
    } else if (change.keyForm == MessageKeys.Form.OTHER && !marks.has(OTHER_KEY)) {
      marks.put(
          OTHER_KEY,
          "offset %d of partition %d"
              .formatted(change.message.offset(), change.message.partition()));
    }
  }

  private byte[] lineOfTombstone(MessageChange change) {
    if (format.tombstones() != MessageFormat.Tombstones.DELETE && marks.has(OTHER_KEY)) {
      throw KafkaErrors.at(
          change.message,
          "is a tombstone, but its key may name no record: the message at %s has another key than its record"
              .formatted(marks.get(OTHER_KEY)),
          "If tombstones have the input's key, %s, and with keys=text if that is a text which looks like JSON. With tombstones=skip, it goes on without them"
              .formatted(addAgainWith("tombstones=delete")));
    } else if (change.lineIfJson == null) {
      return change.line;
    } else if (marks.has(TEXT_KEYS) == marks.has(JSON_KEYS)) {
      throw KafkaErrors.at(
          change.message,
          "is a tombstone whose key is in quotes, and the topic's records do not show whether those are part of the key",
          "If they are, %s, and otherwise with keys=json".formatted(addAgainWith("keys=text")));
    }
    return marks.has(JSON_KEYS) ? change.lineIfJson : change.line;
  }

  private void checkSnapshot(MessageChange change) {
    if (change.snapshot == null || marks.has(SNAPSHOT + change.snapshot)) {
      return;
    }
    if (hasBegun
        && !format.connector().snapshots().contains(change.snapshot)
        && !beginsProof.test(change)) {
      throw KafkaErrors.at(
          change.message,
          "begins a new snapshot, which does not say what was deleted while Debezium was away",
          "If nothing was, %s. Otherwise %s"
              .formatted(
                  vouchFor(change.snapshot, format.connector()), KafkaErrors.START_FROM_TABLE));
    }
    marks.set(SNAPSHOT + change.snapshot);
  }
}
