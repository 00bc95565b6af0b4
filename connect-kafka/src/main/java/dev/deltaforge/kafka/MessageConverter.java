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
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what each message says by itself. For one thread. */
final class MessageConverter {
  private static final Logger LOG = LoggerFactory.getLogger(MessageConverter.class);
  private static final Pattern TOPIC_OF_A_TABLE = Pattern.compile(".+\\.[^.]+\\.[^.]+");

  private final MessageFormat format;
  private final boolean skipsPartialUpdates;
  private final String deleteMarker;
  private final PayloadReader values = new PayloadReader();
  private final InputLines lines;
  private final MessageKeys keys;
  private final EventConverter events;

  /** {@code fields} are those that a batch of the input keeps. */
  MessageConverter(Input<?> input, Shape.Struct fields, MessageFormat format, Resume choice) {
    this.format = format;
    skipsPartialUpdates = format.skipsPartialUpdates() || choice == Resume.SKIP_CHANGED;
    deleteMarker = input.deleteMarker();
    lines = new InputLines(input, fields, format.connector());
    keys = new MessageKeys(input, lines, format);
    events = new EventConverter(fields, lines, keys, format.connector());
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
    // JSON allows a tab just where it allows a line feed, so bad JSON stays bad.
    String bytes = new String(change.line, ISO_8859_1);
    if (bytes.indexOf('\n') >= 0) {
      change.line = bytes.replace('\n', '\t').getBytes(ISO_8859_1);
    }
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
    ChangeEvent event = ChangeEvent.of(change.message, values.read(change.message.value()));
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

  /** A record may be a flattened event of Debezium. */
  private void record(Change change) throws IOException {
    byte[] json = change.message.value();
    requireObject(json);
    Payload row;
    try {
      row = new Payload(JsonSpan.of(json), ConnectType.UNKNOWN);
    } catch (JsonProcessingException e) {
      // The batch's parser decides what is JSON, and words the refusal.
      change.line = json;
      return;
    }
    ChangeEvent event = ChangeEvent.ofFlattened(change.message, row, format);
    boolean isDelete = event != null && event.after() == null;
    if (isDelete && (!readsDeletesItself(row.value()) || lines.lacksOrder(row))) {
      delete(event, change);
      return;
    }
    change.keyForm = change.message.key() == null ? null : formOfKey(change, row);
    if (!isComplete(change, row.value())) {
      return;
    } else if (event == null || isDelete || !keys.areAllIn(row)) {
      if (event == null && mayBeUnmarkedEvent(change)) {
        events.checkUnmarked(row);
      }
      change.line = json;
      return;
    }
    if (event.operation().isEmpty() && hasUnchosenMarker(row.value())) {
      throw new DoubtException(
          "has '%s', which may be a column or the mark of a delete".formatted(deleteMarker),
          "Have Debezium's transformation add the operation, with add.fields=op. Then "
              + Stops.START_FROM_TABLE);
    }
    events.upsert(event, change);
  }

  /** The topic's name and the key's form are all that Debezium leaves on such an event. */
  private boolean mayBeUnmarkedEvent(Change change) {
    return !format.isPlain()
        && change.keyForm == Form.OBJECT
        && TOPIC_OF_A_TABLE.matcher(change.message.topic()).matches();
  }

  /** An input that declares Debezium's mark gets a delete as it is. */
  private boolean readsDeletesItself(JsonSpan row) {
    String mark = row.fields().containsKey(ChangeEvent.DELETED) ? ChangeEvent.DELETED : "__op";
    return lines.shapeOf(mark) != null;
  }

  private boolean hasUnchosenMarker(JsonSpan row) throws IOException {
    String column = row.nameInAnyCase(deleteMarker);
    return column != null && lines.shapeOf(column) == null && row.text(column).equals("true");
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
