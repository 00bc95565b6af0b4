package dev.deltaforge.kafka;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Stops a source at events that Debezium's {@code ExtractNewRecordState} has taken out of their
 * envelope. That drops each {@code TRUNCATE}, and the evidence by which the other events are
 * judged. A plain record can have the same bytes, so the operator may vouch for a topic.
 */
final class FlattenedEvents {
  /** The fields that the transformation can add, each with the value that means a delete. */
  private static final Map<String, String> MARKS = Map.of("__op", "d", "__deleted", "true");

  private static final Pattern TOPIC_OF_A_TABLE = Pattern.compile(".+\\.[^.]+\\.[^.]+");
  private static final String CURE =
      "Flattened events can hide deletes, so take ExtractNewRecordState out of the connector's transforms, or run a second connector without it. Then "
          + Stops.START_FROM_TABLE
          + ", and with format=debezium";

  private final MessageFormat format;
  private final InputLines lines;

  FlattenedEvents(MessageFormat format, InputLines lines) {
    this.format = format;
    this.lines = lines;
  }

  /** Throws if a value that is no envelope has a mark of Debezium or of its converter. */
  void checkMarks(ConsumerRecord<?, ?> message, Payload value) throws IOException {
    if (format.isNeverFlattened()) {
      checkDeleteIsRead(value.value());
    } else if (value.value().isNull()
        || value.type().isKnown()
        || MARKS.keySet().stream().anyMatch(value.value().fields()::containsKey)
        || hasHeaderOfDebezium(message)) {
      if (ChangeEvent.isEnvelope(value.value())) {
        throw new DoubtException(
            "is one of Debezium's events",
            "To read those, " + Stops.addAgainWith("format=debezium"));
      }
      throw stop("");
    }
  }

  /**
   * Some plain topics have a name and keys like Debezium's. So those stop a source only where a
   * flattened update would lose a value.
   */
  void checkNulls(Change change, JsonSpan row) throws DoubtException {
    if (format.isNeverFlattened()
        || format.connector().takesNulls()
        || change.keyForm != MessageKeys.Form.OBJECT
        || !TOPIC_OF_A_TABLE.matcher(change.message.topic()).matches()) {
      return;
    }
    for (Map.Entry<String, JsonSpan> column : row.fields().entrySet()) {
      Shape shape = column.getValue().isNull() ? lines.shapeOf(column.getKey()) : null;
      if (shape != null && !ConnectType.UNKNOWN.hasOnlyTrueNulls(shape, ConnectorSettings.USUAL)) {
        throw stop(
            ", whose null in '%s' can stand for a large value that an update left alone"
                .formatted(column.getKey()));
      }
    }
  }

  /** {@code detail} goes on with the sentence that names the problem. */
  DoubtException stop(String detail) {
    return new DoubtException(
        "may be a flattened event of Debezium" + detail,
        format.isDebezium()
            ? CURE
            : "If the topic has plain records, %s. %s"
                .formatted(Stops.addAgainWith("flattened=false"), CURE));
  }

  private void checkDeleteIsRead(JsonSpan row) throws IOException {
    for (Map.Entry<String, String> mark : MARKS.entrySet()) {
      if (row.text(mark.getKey()).equals(mark.getValue())
          && MARKS.keySet().stream().allMatch(it -> lines.shapeOf(it) == null)) {
        throw new DoubtException(
            "is marked as a delete by '%s', which the input does not read".formatted(mark.getKey()),
            "Declare that field, or name it in the input's deletedWhen");
      }
    }
  }

  private static boolean hasHeaderOfDebezium(ConsumerRecord<?, ?> message) {
    for (Header header : message.headers()) {
      if (header.key().startsWith("__debezium") || MARKS.containsKey(header.key())) {
        return true;
      }
    }
    return false;
  }
}
