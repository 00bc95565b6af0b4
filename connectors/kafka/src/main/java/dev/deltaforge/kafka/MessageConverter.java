package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.kafka.MessageKeys.Form;
import dev.deltaforge.kafka.PayloadReader.Payload;
import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what each message says by itself. For one thread. */
final class MessageConverter {
  private static final Logger LOG = LoggerFactory.getLogger(MessageConverter.class);

  private final MessageFormat format;
  private final boolean skipsPartialUpdates;
  private final PayloadReader values = new PayloadReader();
  private final InputLines lines;
  private final MessageKeys keys;
  private final EventConverter events;
  private final FlattenedEvents flattened;

  /** {@code fields} are those that a batch of the input keeps. */
  MessageConverter(Input<?> input, Shape.Struct fields, MessageFormat format, Resume choice) {
    this.format = format;
    skipsPartialUpdates = format.skipsPartialUpdates() || choice == Resume.SKIP;
    lines = new InputLines(input, fields, format.connector());
    keys = new MessageKeys(input, lines, format);
    events = new EventConverter(fields, lines, keys, format.connector());
    flattened = new FlattenedEvents(format, lines);
  }

  Change convert(ConsumerRecord<byte[], byte[]> message) {
    var change = new Change(message);
    try {
      fill(change);
    } catch (DoubtException e) {
      change.refusal = Stops.at(message, e.getMessage(), e.cure);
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

  /** Returns a delete for each way to read a message's key, and none if that names no record. */
  List<byte[]> linesOfKey(ConsumerRecord<byte[], byte[]> message) {
    var change = new Change(message);
    try {
      tombstone(change);
    } catch (IOException | IllegalArgumentException | DateTimeException notAKey) {
      return List.of();
    }
    if (change.lineIfJson != null && !keys.mayHaveQuotes()) {
      return List.of(inOneLine(change.lineIfJson));
    }
    return Stream.of(change.line, change.lineIfJson)
        .filter(Objects::nonNull)
        .map(MessageConverter::inOneLine)
        .toList();
  }

  /** JSON allows a tab just where it allows a line feed, so bad JSON stays bad. */
  private static byte[] inOneLine(byte[] json) {
    String bytes = new String(json, ISO_8859_1);
    return bytes.indexOf('\n') < 0 ? json : bytes.replace('\n', '\t').getBytes(ISO_8859_1);
  }

  private void fill(Change change) throws IOException {
    if (format.skips(change.message)) {
      logSkip(change);
    } else if (change.message.value() == null) {
      if (format.tombstones() != MessageFormat.Tombstones.SKIP) {
        tombstone(change);
      }
    } else if (format.isDebezium()) {
      envelope(change);
    } else {
      record(change);
    }
    change.line = inOneLine(change.line);
  }

  private void tombstone(Change change) throws IOException {
    Map<Form, Payload> readings = keys.readingsOf(change.message.key());
    change.isTombstone = true;
    if (readings.size() == 1) {
      change.line = lines.deleteOf(readings.values().iterator().next());
    } else {
      change.line = lines.deleteOf(readings.get(Form.TEXT));
      change.lineIfJson = lines.deleteOf(readings.get(Form.JSON));
    }
  }

  private void envelope(Change change) throws IOException {
    Payload value = values.read(change.message.value());
    ChangeEvent event = ChangeEvent.of(change.message, value);
    if (!ChangeEvent.isEnvelope(value.value())) {
      flattened.checkMarks(change.message, value);
      if (keys.areAllIn(value)) {
        throw flattened.stop(", since it is a row without an envelope");
      }
    }
    switch (event.operation()) {
      case "c", "r", "u" -> {
        if (event.after() == null) {
          throw new IOException("has no row in its \"after\" field");
        }
        var unused = events.checkKey(event, event.after(), change);
        if (isComplete(change, event.after().value())) {
          events.upsert(event, change);
          change.snapshot = event.snapshot();
        }
      }
      case "d" -> delete(event, change);
      case "t" ->
          throw new DoubtException(
              "truncates the table, and does not say which rows that deletes",
              "To go on, " + Stops.START_FROM_TABLE);
      default ->
          throw new IOException(
              "is not one of Debezium's change events, whose \"op\" is c, r, u or d");
    }
  }

  private void delete(ChangeEvent event, Change change) throws IOException {
    if (event.before() != null && keys.areAllIn(event.before())) {
      events.delete(event, change);
    } else {
      tombstone(change);
    }
  }

  private void record(Change change) throws IOException {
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
    flattened.checkMarks(change.message, value);
    if (value.type().isKnown()) {
      // Kafka Connect's converter has wrapped the record, and its schema says how to read it.
      change.keyForm = change.message.key() == null ? null : formOfKey(change, value);
      if (isComplete(change, value.value())) {
        change.line = lines.recordOf(value);
      }
      return;
    }
    requireObject(json);
    change.keyForm = change.message.key() == null ? null : formOfKey(change, record);
    if (isComplete(change, row)) {
      flattened.checkNulls(change, row);
      change.line = json;
    }
  }

  private Form formOfKey(Change change, Payload row) {
    try {
      return keys.formIn(keys.readingsOf(change.message.key()), row);
    } catch (IOException | IllegalArgumentException | DateTimeException notAKey) {
      return Form.OTHER;
    }
  }

  /** Returns false for a partial update that the operator has chosen to skip. */
  private boolean isComplete(Change change, JsonSpan row) throws DoubtException {
    for (Map.Entry<String, JsonSpan> column : row.fields().entrySet()) {
      if (format.isPlaceholder(column.getValue()) && lines.shapeOf(column.getKey()) != null) {
        if (skipsPartialUpdates) {
          logSkip(change);
          return false;
        }
        throw new DoubtException(
            "has Debezium's placeholder in place of the unchanged column '%s'"
                .formatted(column.getKey()),
            "Give the table REPLICA IDENTITY FULL, and have Debezium snapshot it again. Then `source sync --skip-changed` goes on without the updates that have the placeholder");
      }
    }
    return true;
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

  private static void logSkip(Change change) {
    LOG.warn("{} is skipped, as the operator has asked.", Stops.nameOf(change.message));
  }
}
