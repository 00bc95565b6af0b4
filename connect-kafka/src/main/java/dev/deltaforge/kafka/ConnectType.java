package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Shape;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A schema of Kafka Connect. It tells which numbers are dates and times, and which strings are
 * decimals or JSON, so that they can be written as the input's fields take them.
 *
 * @param isNarrow whether it is a decimal or a string of bits that is declared to be short
 */
record ConnectType(
    String type,
    String name,
    int scale,
    boolean isNarrow,
    boolean defaultsToNull,
    Map<String, ConnectType> children) {
  /** That of a message which has no schema. */
  static final ConnectType UNKNOWN = new ConnectType("", "", 0, false, false, Map.of());

  // PostgreSQL keeps a value of up to 24 bytes in its row.
  private static final int NARROW_DIGITS = 38;
  private static final int NARROW_BITS = 128;

  private static final String ITEMS = "items";
  private static final Set<String> COMPOSITES = Set.of("array", "map", "struct");
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
  static final Set<Shape.Scalar> NUMBERS =
      Set.of(
          Shape.Scalar.INT,
          Shape.Scalar.LONG,
          Shape.Scalar.FLOAT,
          Shape.Scalar.DOUBLE,
          Shape.Scalar.DECIMAL);

  static ConnectType of(JsonSpan schema) throws IOException {
    Map<String, ConnectType> children = new HashMap<>();
    String type = schema.text("type");
    if (type.equals("struct")) {
      for (JsonSpan field : schema.required("fields").elements()) {
        children.put(field.text("field"), of(field));
      }
    } else if (type.equals("array")) {
      children.put(ITEMS, of(schema.required(ITEMS)));
    }
    JsonSpan parameters = schema.fields().get("parameters");
    return new ConnectType(
        type,
        schema.text("name"),
        number(parameters, "scale", 0),
        number(parameters, "connect.decimal.precision", Integer.MAX_VALUE) <= NARROW_DIGITS
            || number(parameters, "length", Integer.MAX_VALUE) <= NARROW_BITS,
        schema.text("optional").equals("true") && !schema.fields().containsKey("default"),
        children);
  }

  private static int number(JsonSpan parameters, String name, int otherwise) throws IOException {
    String text = parameters == null ? "" : parameters.text(name);
    return text.isEmpty() ? otherwise : Integer.parseInt(text);
  }

  ConnectType child(String field) {
    return children.getOrDefault(field, UNKNOWN);
  }

  /**
   * Returns whether a value can be large, and of a type for which Debezium may have no placeholder.
   * Only its field's shape tells Base64 from text, and any type if there is no schema.
   */
  boolean mayLackPlaceholder(Shape shape) {
    if (shape instanceof Shape.Maybe maybe) {
      return mayLackPlaceholder(maybe.value());
    } else if (shape instanceof Shape.Reversed reversed) {
      return mayLackPlaceholder(reversed.value());
    }
    // Plain bytes have a placeholder. Decimals, bits and Base64 have none.
    boolean isEncoded = type.equals("bytes") ? !name.isEmpty() : shape == Shape.Scalar.BYTES;
    return (isEncoded && !isNarrow)
        || (type.isEmpty() ? !(shape instanceof Shape.Scalar) : COMPOSITES.contains(type));
  }

  /**
   * Writes a value of this type for a field of that shape. The parser refuses what does not fit.
   */
  void write(JsonSpan value, Shape shape, ByteArrayOutputStream out) throws IOException {
    if (shape instanceof Shape.Maybe maybe) {
      write(value, maybe.value(), out);
    } else if (shape instanceof Shape.Reversed reversed) {
      write(value, reversed.value(), out);
    } else if (shape instanceof Shape.Many many && !value.elements().isEmpty()) {
      writeElements(value, many.element(), out);
    } else if (shape instanceof Shape.SetOf set && !value.elements().isEmpty()) {
      writeElements(value, set.element(), out);
    } else {
      String json = value.isNull() ? null : converted(value, shape);
      if (json == null) {
        value.copyTo(out);
      } else {
        out.write(json.getBytes(UTF_8));
      }
    }
  }

  private void writeElements(JsonSpan array, Shape shape, ByteArrayOutputStream out)
      throws IOException {
    char before = '[';
    for (JsonSpan element : array.elements()) {
      out.write(before);
      child(ITEMS).write(element, shape, out);
      before = ',';
    }
    out.write(']');
  }

  /** Returns null if the value stays as it is. */
  private String converted(JsonSpan value, Shape shape) throws IOException {
    return switch (name) {
      case "org.apache.kafka.connect.data.Decimal" ->
          value.startsWith('"') ? decimal(value, scale, shape) : null;
      case "io.debezium.data.VariableScaleDecimal" ->
          decimal(value.required("value"), Integer.parseInt(value.text("scale")), shape);
      case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
          time(value, ChronoUnit.DAYS, shape);
      case "io.debezium.time.Timestamp", "org.apache.kafka.connect.data.Timestamp" ->
          time(value, ChronoUnit.MILLIS, shape);
      case "io.debezium.time.MicroTimestamp" -> time(value, ChronoUnit.MICROS, shape);
      case "io.debezium.time.NanoTimestamp" -> time(value, ChronoUnit.NANOS, shape);
      case "io.debezium.data.Json" -> shape instanceof Shape.Scalar ? null : json(value.text());
      // This is a decimal under decimal.handling.mode=string. With no schema, it could be Base64.
      default ->
          type.equals("string") && NUMBERS.contains(shape) && NUMBER.matcher(value.text()).matches()
              ? value.text()
              : null;
    };
  }

  /** Text that is not exactly one value could add fields to its line. */
  private static String json(String text) throws IOException {
    var unused = JsonSpan.of(text.getBytes(UTF_8));
    return text;
  }

  private static String decimal(JsonSpan base64, int scale, Shape shape) throws IOException {
    var number = new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64.text())), scale);
    return NUMBERS.contains(shape) ? number.toString() : "\"" + number + "\"";
  }

  private static String time(JsonSpan value, ChronoUnit unit, Shape shape) throws IOException {
    if (NUMBERS.contains(shape)) {
      return null;
    }
    long count = Long.parseLong(value.text());
    return "\""
        + (unit == ChronoUnit.DAYS ? LocalDate.ofEpochDay(count) : Instant.EPOCH.plus(count, unit))
        + "\"";
  }
}
