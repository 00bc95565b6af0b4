package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.kafka.MessageKeys.Form;
import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what each message says by itself. For one thread. */
final class MessageConverter {
  private static final Logger LOG = LoggerFactory.getLogger(MessageConverter.class);
  private static final Pattern INNER_ARRAY = Pattern.compile("\\[+(L[\\w.]+;|[A-Z])@[0-9a-f]{1,8}");

  private final MessageFormat format;
  private final List<String> fields;
  private final PayloadReader values = new PayloadReader();
  private final InputLines lines;
  private final MessageKeys keys;
  private final RowEvents rows;

  /** {@code fields} are those that a batch of the input keeps. */
  MessageConverter(Input<?> input, Shape.Struct fields, MessageFormat format) {
    this.format = format;
    this.fields = fields.names();
    lines = new InputLines(input, fields, format.connector());
    keys = new MessageKeys(input, lines, format);
    rows = new RowEvents(this.fields, format);
  }

  MessageChange convert(ConsumerRecord<byte[], byte[]> message) {
    var change = new MessageChange(message);
    try {
      fill(change);
    } catch (DoubtException e) {
      change.refusal = KafkaErrors.at(message, e.getMessage(), e.cure);
    } catch (JsonProcessingException e) {
      change.refusal =
          format.refusal(
              message, "has a key or a value that is not JSON: " + e.getOriginalMessage());
    } catch (CharacterCodingException e) {
      change.refusal = format.refusal(message, "has a key that is not UTF-8");
    } catch (IOException e) {
      change.refusal = format.refusal(message, e.getMessage());
    } catch (IllegalArgumentException | DateTimeException e) {
      change.refusal =
          format.refusal(message, "has a value that does not fit its schema: " + e.getMessage());
    }
    return change;
  }

  /** JSON allows a tab just where it allows a line feed, so bad JSON stays bad. */
  private static byte[] inOneLine(byte[] json) {
    String bytes = new String(json, ISO_8859_1);
    return bytes.indexOf('\n') < 0 ? json : bytes.replace('\n', '\t').getBytes(ISO_8859_1);
  }

  private void fill(MessageChange change) throws IOException {
    if (format.skips(change.message)) {
      logSkip(change);
      change.startsAnew = format.skipsAllUpTo(change.message);
      if (format.isDebezium() && !change.startsAnew && change.message.value() != null) {
        change.row = rowOfSkipped(change.message);
      }
    } else if (change.message.value() == null) {
      if (format.takesTombstones()) {
        tombstone(change);
      }
    } else if (format.isDebezium()) {
      envelope(change);
    } else {
      record(change);
    }
    change.line = inOneLine(change.line);
  }

  /** Returns null if the message does not say which row it changes. */
  private RowEvent rowOfSkipped(ConsumerRecord<byte[], byte[]> message) {
    try {
      ChangeEvent event = ChangeEvent.of(values.read(message.value()));
      Payload row = event.operation().equals("d") ? event.before() : event.after();
      return row == null ? null : rows.of(event, keyOf(row, new MessageChange(message)));
    } catch (IOException | IllegalArgumentException | DateTimeException unreadable) {
      return null;
    }
  }

  private void tombstone(MessageChange change) throws IOException {
    Map<Form, Payload> readings = keys.readingsOf(change.message.key());
    change.isTombstone = true;
    if (readings.size() == 1) {
      change.line = lines.deleteOf(readings.values().iterator().next());
    } else {
      change.line = lines.deleteOf(readings.get(Form.TEXT));
      change.lineIfJson = lines.deleteOf(readings.get(Form.JSON));
    }
  }

  private void envelope(MessageChange change) throws IOException {
    Payload value = values.read(change.message.value());
    if (!ChangeEvent.isEnvelope(value.value())
        && (value.value().isNull() || keys.areAllIn(value))) {
      throw new DoubtException(
          "is a row without Debezium's envelope",
          "Take ExtractNewRecordState out of the connector's transforms, or run a second connector without it. Then "
              + KafkaErrors.START_FROM_TABLE);
    }
    ChangeEvent event = ChangeEvent.of(value);
    change.endsSnapshot = event.endsSnapshot();
    change.mayBeWholeSnapshot = event.mayBeWholeSnapshot();
    switch (event.operation()) {
      case "c", "r", "u" -> {
        requireSchema(value);
        upsert(event, change);
      }
      case "d" -> {
        requireSchema(value);
        delete(event, change);
      }
      case "t" ->
          throw new DoubtException(
              "truncates the table, and does not say which rows that deletes",
              "To go on, " + KafkaErrors.START_FROM_TABLE);
      default ->
          throw new IOException(
              "is not one of Debezium's change events, whose \"op\" is c, r, u or d");
    }
  }

  /** The topic may have events from before the connector had its present settings. */
  private static void requireSchema(Payload envelope) throws DoubtException {
    if (!envelope.type().isKnown()) {
      throw new DoubtException(
          "has no schema, so its texts and numbers may stand for other values",
          "Give the connector value.converter.schemas.enable=true. Then "
              + KafkaErrors.START_FROM_TABLE);
    }
  }

  private void upsert(ChangeEvent event, MessageChange change) throws IOException {
    Payload row = event.after();
    if (row == null) {
      throw new IOException("has no row in its \"after\" field");
    }
    Payload key = keyOf(row, change);
    if (isComplete(change, row.value(), event.disprovesFullIdentity())) {
      requireAllColumns(row.value());
      requireFlatArrays(event);
      boolean changesKey = change.message.headers().lastHeader("__debezium.oldkey") != null;
      if (!format.takesNulls()) {
        requireTrueNulls(row, event.mayOmitLargeValues(changesKey));
      }
      if (!format.skipsPartialUpdates()) {
        requireOldRow(event);
      }
      change.line = lines.upsertOf(row);
      change.layout = rows.layoutOf(row);
      change.row = rows.of(event, key);
      change.snapshot = event.snapshot();
    }
  }

  /** Under an index as the identity, such an event may also hide a change of the key. */
  private static void requireOldRow(ChangeEvent event) throws IOException {
    if (event.disprovesFullIdentity()) {
      throw new DoubtException(
          "has no old row",
          "Give the table and each of its partitions REPLICA IDENTITY FULL. Then "
              + KafkaErrors.START_FROM_TABLE);
    }
  }

  /** A sound event can have the same bytes, so it must not be skipped as a partial update. */
  private void requireTrueNulls(Payload row, boolean mayOmitLargeValues) throws DoubtException {
    for (Map.Entry<String, JsonSpan> column : row.value().fields().entrySet()) {
      String name = column.getKey();
      Shape shape = column.getValue().isNull() ? lines.shapeOf(name) : null;
      if (shape == null) {
        continue;
      }
      ConnectType type = row.type().child(name);
      if (type.name().equals("io.debezium.time.NanoTimestamp")) {
        throw new DoubtException(
            "has null in the column '%s', which Debezium also sends for a timestamp in nanoseconds before 1677 or after 2262"
                .formatted(name),
            "If the column can have those, give the connector time.precision.mode=isostring, and then %s. Otherwise %s"
                .formatted(KafkaErrors.START_FROM_TABLE, KafkaErrors.addAgainWith("nulls=take")));
      } else if (mayOmitLargeValues && type.mayLackPlaceholder(shape)) {
        throw new DoubtException(
            "has null in the column '%s', which Debezium also sends for an unchanged large value"
                .formatted(name),
            "Unless the table had REPLICA IDENTITY FULL by then, set that, and have Debezium snapshot it again. Then "
                + KafkaErrors.addAgainWith("nulls=take"));
      }
    }
  }

  private void delete(ChangeEvent event, MessageChange change) throws IOException {
    requireOldRow(event);
    if (event.before() != null && keys.areAllIn(event.before())) {
      Payload key = keyOf(event.before(), change);
      change.line = lines.deleteOf(key);
      change.row = rows.of(event, key);
    } else {
      tombstone(change);
    }
  }

  /** Returns an event's key. Were it not the row's, a delete would leave the record behind. */
  private Payload keyOf(Payload row, MessageChange change) throws IOException {
    Map<Form, Payload> readings = keys.readingsOf(change.message.key());
    change.keyForm = keys.formIn(readings, row);
    if (change.keyForm == Form.OTHER) {
      throw new DoubtException(
          "has another key than its row",
          "Give the connector's key.converter the class and settings of its value.converter. Then "
              + KafkaErrors.START_FROM_TABLE);
    }
    return readings.get(change.keyForm);
  }

  /** Of an array within an array, Debezium sends only Java's name for that object, or null. */
  private void requireFlatArrays(ChangeEvent event) throws IOException {
    for (Map.Entry<String, JsonSpan> column : event.after().value().fields().entrySet()) {
      List<JsonSpan> elements = column.getValue().elements();
      if (elements.isEmpty() || lines.shapeOf(column.getKey()) == null || !event.isPostgres()) {
        continue;
      } else if (INNER_ARRAY.matcher(elements.get(0).text()).matches()) {
        throw new IOException(
            "has an array of several dimensions in the column '%s', whose values Debezium does not send"
                .formatted(column.getKey()));
      } else if (!format.takesNulls() && elements.stream().allMatch(JsonSpan::isNull)) {
        throw new DoubtException(
            "has only nulls in the array '%s', which Debezium also sends for one of several dimensions"
                .formatted(column.getKey()),
            "If it has several, leave that field out of the input. Otherwise "
                + KafkaErrors.addAgainWith("nulls=take"));
      }
    }
  }

  /** Debezium writes every null, so a column that is missing is unknown. */
  private void requireAllColumns(JsonSpan row) throws DoubtException {
    List<String> absent = format.connector().absentColumns();
    List<String> missing =
        fields.stream()
            .filter(it -> row.nameInAnyCase(it) == null && !absent.contains(it))
            .toList();
    if (!missing.isEmpty()) {
      String all = Stream.concat(absent.stream(), missing.stream()).collect(joining(","));
      throw new DoubtException(
          "lacks the columns %s, which the input declares".formatted(missing),
          "Debezium leaves out generated columns and those of unknown types, so drop such a field from the input. If null is right wherever a column is missing, "
              + KafkaErrors.addAgainWith(ConnectorSettings.ABSENT + "=" + all));
    }
  }

  private void record(MessageChange change) throws IOException {
    byte[] json = change.message.value();
    JsonSpan row;
    try {
      row = JsonSpan.of(json);
    } catch (JsonProcessingException e) {
      requireObject(json);
      // The batch's parser decides what is JSON, and words the refusal.
      change.line = json;
      return;
    }
    var record = new Payload(row, ConnectType.UNKNOWN);
    Payload value = keys.areAllIn(record) ? record : values.read(json);
    requireObject(json);
    if (ChangeEvent.isEnvelope(value.value()) && !keys.areAllIn(value)) {
      throw new DoubtException(
          "is one of Debezium's events",
          "To read those, " + KafkaErrors.addAgainWith("format=debezium"));
    }
    requireDeleteIsRead(value.value());
    change.keyForm = change.message.key() == null ? null : formOfKey(change, value);
    if (isComplete(change, value.value(), /* doubtsNulls= */ false)) {
      // Where Kafka Connect's converter has wrapped the record, its schema says how to read it.
      change.line = value.type().isKnown() ? lines.recordOf(value) : json;
    }
  }

  private void requireDeleteIsRead(JsonSpan row) throws IOException {
    if ((row.text("__deleted").equals("true") || row.text("__op").equals("d"))
        && lines.shapeOf("__deleted") == null
        && lines.shapeOf("__op") == null) {
      throw new DoubtException(
          "is marked as a delete by '__deleted' or '__op', which the input does not read",
          "Declare that field, or name it in the input's deletedWhen");
    }
  }

  private Form formOfKey(MessageChange change, Payload row) {
    try {
      return keys.formIn(keys.readingsOf(change.message.key()), row);
    } catch (IOException | IllegalArgumentException | DateTimeException notAKey) {
      return Form.OTHER;
    }
  }

  /** Returns false for a partial update that the operator has chosen to skip. */
  private boolean isComplete(MessageChange change, JsonSpan row, boolean doubtsNulls)
      throws DoubtException {
    String problem = null;
    for (Map.Entry<String, JsonSpan> column : row.fields().entrySet()) {
      String name = column.getKey();
      if (format.isPlaceholder(column.getValue()) && lines.shapeOf(name) != null) {
        problem = "has Debezium's placeholder in place of the unchanged column '" + name + "'";
        break;
      } else if (doubtsNulls && column.getValue().isNull() && lines.shapeOf(name) != null) {
        problem = "has no old row, so its null may stand for the unchanged column '" + name + "'";
      }
    }
    if (problem == null) {
      return true;
    } else if (format.skipsPartialUpdates()) {
      logSkip(change);
      return false;
    }
    throw new DoubtException(
        problem,
        "Give the table REPLICA IDENTITY FULL, and have Debezium snapshot it again. To go on without such updates, "
            + KafkaErrors.addAgainWith("partial_updates=skip"));
  }

  private static void requireObject(byte[] json) throws IOException {
    if (json.length > 0 && json[0] == 0) {
      throw new IOException(
          "is in a schema registry's format, such as Avro, and only JSON is read");
    } else if ((json.length == 0 || json[0] != '{')
        && !new String(json, UTF_8).stripLeading().startsWith("{")) {
      throw new IOException("is not a JSON object");
    }
  }

  private static void logSkip(MessageChange change) {
    change.isSkipped = true;
    LOG.warn("{} is skipped, as the operator has asked.", KafkaErrors.nameOf(change.message));
  }
}
