package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.kafka.PayloadReader.Payload;
import dev.deltaforge.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Reads messages' keys as objects with the input's key fields. For one thread. */
final class MessageKeys {
  /** How a message's key names a record. */
  enum Form {
    TEXT,
    /** A single value of JSON, such as a text in quotes. */
    JSON,
    OBJECT,
    /** It is not the record's key. */
    OTHER
  }

  private final Input<?> input;
  private final InputLines lines;
  private final MessageFormat format;
  private final PayloadReader reader = new PayloadReader();
  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final String firstName;
  private final byte[] quotedFirstName;
  private final boolean isOneText;

  MessageKeys(Input<?> input, InputLines lines, MessageFormat format) {
    this.input = input;
    this.lines = lines;
    this.format = format;
    names.addAll(input.keyShape().names());
    Shape.Field first = input.keyShape().fields().get(0);
    firstName = first.name();
    quotedFirstName = Json.WIRE.write(firstName);
    isOneText =
        names.size() == 1
            && !first.shape().holds(Shape.Scalar.BOOLEAN)
            && ConnectType.NUMBERS.stream().noneMatch(first.shape()::holds);
  }

  /** Returns each way to read a key. A text in quotes has two, and any other key has one. */
  Map<Form, Payload> readingsOf(byte[] key) throws IOException {
    if (key == null) {
      throw new IOException("has no key, which a tombstone or a change event needs");
    }
    Map<Form, Payload> readings = new EnumMap<>(Form.class);
    Payload json = isOneText ? textAsJson(key) : reader.read(key);
    if (json != null) {
      readings.put(key[0] == '{' ? Form.OBJECT : Form.JSON, fieldsOf(json));
    }
    if (json == null || (isOneText && key[0] == '"' && !format.keys().equals("json"))) {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(key)).toString();
      readings.put(Form.TEXT, asOnlyField(Json.WIRE.write(text)));
    }
    return readings;
  }

  /** Returns the reading that agrees with the row. */
  Form formIn(Map<Form, Payload> readings, Payload row) throws IOException {
    for (Map.Entry<Form, Payload> reading : readings.entrySet()) {
      if (agree(reading.getValue(), row)) {
        return reading.getKey();
      }
    }
    return Form.OTHER;
  }

  boolean areAllIn(Payload row) {
    return names.stream().allMatch(name -> row.value().nameInAnyCase(name) != null);
  }

  private boolean agree(Payload key, Payload row) throws IOException {
    for (String name : key.value().fields().keySet()) {
      String column = row.value().nameInAnyCase(name);
      if (column == null || !converted(key, name).hasValueOf(converted(row, column))) {
        return false;
      }
    }
    return true;
  }

  private JsonSpan converted(Payload row, String column) throws IOException {
    Payload value = row.child(column);
    return value.type().isKnown() || lines.shapeOf(column).holds(Shape.Scalar.BYTES)
        ? JsonSpan.of(lines.valueOf(column, value))
        : value.value();
  }

  /** Returns null unless the key can be a string or an object of JSON. */
  private Payload textAsJson(byte[] key) throws IOException {
    if (format.keys().equals("text") || key.length == 0 || (key[0] != '"' && key[0] != '{')) {
      return null;
    }
    try {
      return reader.read(key);
    } catch (JsonProcessingException plainText) {
      return null;
    }
  }

  private Payload fieldsOf(Payload key) throws IOException {
    if (!key.value().startsWith('{') && names.size() == 1) {
      var value = new ByteArrayOutputStream();
      key.value().copyTo(value);
      return new Payload(asOnlyField(value.toByteArray()).value(), key.type().asField(firstName));
    }
    Set<String> found = key.value().fields().keySet();
    if (found.size() != names.size() || !names.containsAll(found)) {
      String problem =
          "has a key with the fields %s, but the key of the input '%s' is %s"
              .formatted(found, input.name(), input.keyShape().names());
      throw isOneText && !format.isDebezium()
          ? new IOException(problem + ". If keys are plain text, give the option keys=text")
          : new IOException(problem);
    }
    return key;
  }

  private Payload asOnlyField(byte[] json) throws IOException {
    var out = new ByteArrayOutputStream();
    out.write('{');
    out.write(quotedFirstName);
    out.write(':');
    out.write(json);
    out.write('}');
    return new Payload(JsonSpan.of(out.toByteArray()), ConnectType.UNKNOWN);
  }
}
