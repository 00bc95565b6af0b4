package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.kafka.PayloadReader.Payload;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns each message into one line of a batch, which is blank if it changes nothing. For one
 * thread.
 */
final class MessageConverter {
  private static final Logger LOG = LoggerFactory.getLogger(MessageConverter.class);
  private static final byte[] BLANK = {};
  private static final Pattern OBJECT = Pattern.compile("\\s*\\{");

  /** The field by which Debezium can mark a flattened event as a delete. */
  static final String DELETED = "__deleted";

  private final Input<?> input;
  private final MessageFormat format;
  private final Resume choice;
  private final PayloadReader keys = new PayloadReader();
  private final PayloadReader values = new PayloadReader();
  private final Set<String> keyFields = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** The shapes of the fields that the parser reads. It decides whether their case matters. */
  private final Map<String, Shape> shapes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, byte[]> quotedNames = new HashMap<>();
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final KeyEvidence evidence = new KeyEvidence();

  MessageConverter(Input<?> input, MessageFormat format, Resume choice) {
    this.input = input;
    this.format = format;
    this.choice = choice;
    keyFields.addAll(input.keyShape().names());
    shapes.put(input.deleteMarker(), Shape.Scalar.BOOLEAN);
    input.orderField().ifPresent(name -> shapes.put(name, Shape.Scalar.STRING));
    input.shape().fields().forEach(field -> shapes.put(field.name(), field.shape()));
  }

  /** Returns the line without a line feed, or throws the message's refusal. */
  byte[] lineOf(ConsumerRecord<byte[], byte[]> message) {
    if (format.skips(message)) {
      return skip(message);
    } else if (message.value() == null && format.tombstones() == MessageFormat.Tombstones.SKIP) {
      return BLANK;
    }
    try {
      byte[] json =
          message.value() == null
              ? tombstoneOf(message)
              : format.isDebezium() ? changeOf(message) : recordOf(message);
      return json == null ? skip(message) : oneLine(json);
    } catch (JsonProcessingException e) {
      throw refusal(message, "has a key or a value that is not JSON: " + e.getOriginalMessage());
    } catch (CharacterCodingException e) {
      throw refusal(message, "has a key that is not UTF-8");
    } catch (IOException e) {
      throw refusal(message, e.getMessage());
    } catch (IllegalArgumentException | DateTimeException e) {
      throw refusal(message, "has a value that does not fit its schema: " + e.getMessage());
    }
  }

  KeyEvidence evidence() {
    return evidence;
  }

  DeltaForgeException refusal(ConsumerRecord<byte[], byte[]> message, String problem) {
    boolean seemsDebezium =
        !format.isDebezium()
            && message.value() != null
            && new String(message.value(), UTF_8).contains("{\"before\":");
    return new DeltaForgeException(
        ErrorCode.BAD_INPUT,
        "%s %s. The source has stopped. To %s, remove the source and add it again with --option %s."
            .formatted(
                nameOf(message),
                problem,
                seemsDebezium ? "read Debezium's events" : "go on without that message",
                seemsDebezium ? "format=debezium" : "skip=" + format.skipAlso(message)));
  }

  /** JSON allows a tab just where it allows a line feed, so bad JSON stays bad. */
  private static byte[] oneLine(byte[] json) throws IOException {
    String bytes = new String(json, ISO_8859_1);
    if (!bytes.startsWith("{") && !OBJECT.matcher(bytes).lookingAt()) {
      throw new IOException(
          bytes.startsWith("\0")
              ? "is in a schema registry's format, such as Avro, and only JSON is read"
              : "is not a JSON object");
    }
    return bytes.indexOf('\n') < 0 ? json : bytes.replace('\n', '\t').getBytes(ISO_8859_1);
  }

  private byte[] tombstoneOf(ConsumerRecord<byte[], byte[]> message) throws IOException {
    evidence.addTombstone(message);
    return deleteOf(keyOf(message));
  }

  /** A record may be a flattened event of Debezium. Returns null as {@link #changeOf} does. */
  private byte[] recordOf(ConsumerRecord<byte[], byte[]> message) throws IOException {
    JsonSpan record;
    try {
      record = JsonSpan.of(message.value());
    } catch (JsonProcessingException e) {
      // The batch's parser decides what is JSON, and words the refusal.
      return message.value();
    }
    if (record.text(DELETED).equals("true") && !shapes.containsKey(DELETED)) {
      return deleteOf(keyOf(message));
    }
    if (message.key() != null && !evidence.hasOtherKey() && !hasKeyOf(record, message)) {
      evidence.addOtherKey(message);
    }
    if (!isComplete(message, record)) {
      return null;
    } else if (!format.takesNulls() && DoubtfulNulls.mayBeInFlattened(message, record)) {
      refuseDoubtfulNulls(message, new Payload(record, ConnectType.UNKNOWN));
    }
    return message.value();
  }

  private boolean hasKeyOf(JsonSpan record, ConsumerRecord<byte[], byte[]> message) {
    try {
      for (Map.Entry<String, JsonSpan> field : keyOf(message).value().fields().entrySet()) {
        if (!field.getValue().hasValueOf(record.inAnyCase(field.getKey()))) {
          return false;
        }
      }
      return true;
    } catch (IOException | IllegalArgumentException | DateTimeException notAKey) {
      return false;
    }
  }

  /** Returns null for an event that the operator has chosen to skip. */
  private byte[] changeOf(ConsumerRecord<byte[], byte[]> message) throws IOException {
    Payload event = values.read(message.value());
    return switch (event.value().text("op")) {
      case "c", "r", "u" -> {
        // Under any other key, an update could leave the row's old record behind.
        var unused = keyOf(message);
        Payload row = event.child("after");
        if (!isComplete(message, row.value())) {
          yield null;
        } else if (!format.takesNulls() && DoubtfulNulls.mayBeIn(message, event)) {
          refuseDoubtfulNulls(message, row);
        }
        yield objectOf(row, /* isDelete= */ false);
      }
      case "d" -> deleteOf(keyOf(message));
      case "t" ->
          throw new IOException("truncates the table, and does not say which rows that deletes");
      default ->
          throw new IOException(
              "is not one of Debezium's change events, whose \"op\" is c, r, u or d");
    };
  }

  private boolean isComplete(ConsumerRecord<?, ?> message, JsonSpan row) {
    for (Map.Entry<String, JsonSpan> column : row.fields().entrySet()) {
      if (format.isPlaceholder(column.getValue()) && shapes.containsKey(column.getKey())) {
        if (choice == Resume.SKIP_CHANGED) {
          return false;
        }
        throw new DeltaForgeException(
            ErrorCode.BAD_INPUT,
            """
            %s has Debezium's placeholder in place of the unchanged column '%s', so the source has \
            stopped. Give the table REPLICA IDENTITY FULL, and have Debezium snapshot it again. Then \
            `source sync --skip-changed` goes on without the updates that have the placeholder."""
                .formatted(nameOf(message), column.getKey()));
      }
    }
    return true;
  }

  /** Some arrays have a placeholder, but their schemas are also those of arrays that have none. */
  private void refuseDoubtfulNulls(ConsumerRecord<?, ?> message, Payload row) {
    for (Map.Entry<String, JsonSpan> column : row.value().fields().entrySet()) {
      Shape shape = column.getValue().isNull() ? shapes.get(column.getKey()) : null;
      if (shape != null && row.type().child(column.getKey()).mayLackPlaceholder(shape)) {
        throw new DeltaForgeException(
            ErrorCode.BAD_INPUT,
            """
            %s has null in the column '%s', which Debezium also sends for a large value that an \
            update left alone, so the source has stopped. Unless the table had REPLICA IDENTITY FULL \
            by then, set that, and have Debezium snapshot the table again. Then remove the source, \
            and add it again with --option nulls=take."""
                .formatted(nameOf(message), column.getKey()));
      }
    }
  }

  /** Returns a message's key as an object with the input's key fields. */
  private Payload keyOf(ConsumerRecord<byte[], byte[]> message) throws IOException {
    byte[] key = message.key();
    if (key == null) {
      throw new IOException("has no key, which a tombstone or a change event needs");
    }
    boolean isObject = key.length > 0 && key[0] == '{';
    Payload fields = keys.read(isObject || keyFields.size() > 1 ? key : asOnlyField(key));
    if (!fields.value().startsWith('{') && keyFields.size() == 1) {
      // A single value came with a schema.
      out.reset();
      fields.type().write(fields.value(), input.keyShape().fields().get(0).shape(), out);
      fields = keys.read(asOnlyField(out.toByteArray()));
    }
    Set<String> names = fields.value().fields().keySet();
    if (names.size() != keyFields.size() || !keyFields.containsAll(names)) {
      throw new IOException(
          "has a key with the fields %s, but the key of the input '%s' is %s"
              .formatted(names, input.name(), input.keyShape().names()));
    }
    return fields;
  }

  private byte[] asOnlyField(byte[] key) throws IOException {
    Shape.Field field = input.keyShape().fields().get(0);
    String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(key)).toString();
    boolean isJson =
        text.startsWith("\"")
            || field.shape().holds(Shape.Scalar.BOOLEAN)
            || ConnectType.NUMBERS.stream().anyMatch(field.shape()::holds);
    out.reset();
    writeName(field.name());
    out.write(isJson ? key : Json.WIRE.write(text));
    out.write('}');
    return out.toByteArray();
  }

  private byte[] deleteOf(Payload key) throws IOException {
    return objectOf(key, /* isDelete= */ true);
  }

  private byte[] objectOf(Payload row, boolean isDelete) throws IOException {
    out.reset();
    for (Map.Entry<String, JsonSpan> column : row.value().fields().entrySet()) {
      Shape shape = shapes.get(column.getKey());
      if (shape != null) {
        writeName(column.getKey());
        row.type().child(column.getKey()).write(column.getValue(), shape, out);
      }
    }
    if (out.size() == 0) {
      throw new IOException("has none of the input's fields");
    } else if (isDelete) {
      writeName(input.deleteMarker());
      out.write("true".getBytes(UTF_8));
    }
    out.write('}');
    return out.toByteArray();
  }

  private void writeName(String name) throws IOException {
    out.write(out.size() == 0 ? '{' : ',');
    out.write(quotedNames.computeIfAbsent(name, Json.WIRE::write));
    out.write(':');
  }

  private static byte[] skip(ConsumerRecord<?, ?> message) {
    LOG.warn("{} is skipped, as the operator has asked.", nameOf(message));
    return BLANK;
  }

  static String nameOf(ConsumerRecord<?, ?> message) {
    return "The message at offset %d of partition %d of the topic '%s'"
        .formatted(message.offset(), message.partition(), message.topic());
  }
}
