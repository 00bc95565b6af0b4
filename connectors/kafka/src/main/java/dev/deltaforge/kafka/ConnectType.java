package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A schema of Kafka Connect. It tells which numbers are dates and times, and which strings are
 * decimals or JSON, so that they can be written as the input's fields take them.
 *
 * @param isNarrow whether it is a decimal or a string of bits that is declared to be short
 * @param defaultValue is null if it has none
 */
record ConnectType(
    String type,
    String name,
    int scale,
    boolean isNarrow,
    boolean isOptional,
    JsonSpan defaultValue,
    Map<String, ConnectType> children) {
  /** That of a message which has no schema. */
  static final ConnectType UNKNOWN = new ConnectType("", "", 0, false, false, null, Map.of());

  // PostgreSQL keeps a value of up to 24 bytes in its row.
  private static final int NARROW_DIGITS = 38;
  private static final int NARROW_BITS = 128;

  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "org.apache.kafka.connect.data.Time",
          ChronoUnit.MILLIS,
          "org.apache.kafka.connect.data.Timestamp",
          ChronoUnit.MILLIS,
          "io.debezium.time.Time",
          ChronoUnit.MILLIS,
          "io.debezium.time.Timestamp",
          ChronoUnit.MILLIS,
          "io.debezium.time.MicroTime",
          ChronoUnit.MICROS,
          "io.debezium.time.MicroTimestamp",
          ChronoUnit.MICROS,
          "io.debezium.time.NanoTime",
          ChronoUnit.NANOS,
          "io.debezium.time.NanoTimestamp",
          ChronoUnit.NANOS);

  private static final String ITEMS = "items";
  private static final Set<String> SMALL =
      Set.of("boolean", "int8", "int16", "int32", "int64", "float");

  /** The named strings that are short, or have the placeholder. */
  private static final Pattern WHOLE_STRINGS =
      Pattern.compile("io\\.debezium\\.(time\\.\\w+|data\\.(Uuid|Enum|Json|Xml))");

  /** The zero of each type: of numbers, times and UUIDs, of Base64, of intervals and of JSON. */
  private static final Pattern ZERO =
      Pattern.compile("null|false|(1970-01-01)?[-+0:.TZ]*|0E-\\d+|A+=*|P0Y0M0DT0H0M0S|\\{}");

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
  static final Set<Shape.Scalar> NUMBERS =
      Set.of(
          Shape.Scalar.INT,
          Shape.Scalar.LONG,
          Shape.Scalar.FLOAT,
          Shape.Scalar.DOUBLE,
          Shape.Scalar.DECIMAL);

  private static final Set<Shape> SMALL_SHAPES =
      Set.of(
          Shape.Scalar.BOOLEAN,
          Shape.Scalar.INT,
          Shape.Scalar.LONG,
          Shape.Scalar.DATE,
          Shape.Scalar.INSTANT,
          Shape.Scalar.UUID);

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
    JsonSpan defaultValue = schema.fields().get("default");
    return new ConnectType(
        type,
        schema.text("name"),
        number(parameters, "scale", 0),
        number(parameters, "connect.decimal.precision", Integer.MAX_VALUE) <= NARROW_DIGITS
            || number(parameters, "length", Integer.MAX_VALUE) <= NARROW_BITS,
        schema.text("optional").equals("true"),
        defaultValue == null || defaultValue.isNull() ? null : defaultValue,
        children);
  }

  private static int number(JsonSpan parameters, String name, int otherwise) throws IOException {
    String text = parameters == null ? "" : parameters.text(name);
    return text.isEmpty() ? otherwise : Integer.parseInt(text);
  }

  ConnectType child(String field) {
    return children.getOrDefault(field, UNKNOWN);
  }

  /** Returns the type of a struct whose only field has this type. */
  ConnectType asField(String field) {
    return !isKnown()
        ? UNKNOWN
        : new ConnectType("struct", "", 0, false, false, null, Map.of(field, this));
  }

  boolean isKnown() {
    return !type.isEmpty();
  }

  boolean isDefault(JsonSpan value) {
    return defaultValue != null && value.is(defaultValue);
  }

  /** Debezium fills a column outside the replica identity with null, its default, or a zero. */
  boolean mayBeFiller(JsonSpan value) throws IOException {
    if (name.equals("io.debezium.data.VariableScaleDecimal") && !value.isNull()) {
      return ZERO.matcher(value.text("value")).matches();
    }
    return isDefault(value)
        || value.startsWith('{')
        || value.startsWith('[')
        || ZERO.matcher(value.text()).matches();
  }

  /**
   * Returns whether a null cannot stand for an unchanged value, since values of this type are small
   * or have a placeholder. Without a schema, only the field's shape tells the type.
   */
  boolean hasOnlyTrueNulls(Shape shape, ConnectorSettings settings) {
    if (shape instanceof Shape.Maybe maybe) {
      return hasOnlyTrueNulls(maybe.value(), settings);
    } else if (shape instanceof Shape.Reversed reversed) {
      return hasOnlyTrueNulls(reversed.value(), settings);
    }
    return switch (type) {
      case "" -> shape == Shape.Scalar.STRING ? settings.stringsHavePlaceholder() : isSmall(shape);
      case "string" ->
          name.isEmpty()
              ? settings.stringsHavePlaceholder()
              : WHOLE_STRINGS.matcher(name).matches();
      case "bytes" -> name.isEmpty() || isNarrow;
      case "double" -> settings.doublesAreSmall();
      default -> SMALL.contains(type);
    };
  }

  private static boolean isSmall(Shape shape) {
    return shape instanceof Shape.Choice || SMALL_SHAPES.contains(shape);
  }

  /**
   * Writes a value of this type for a field of that shape. The parser refuses what does not fit.
   */
  void write(JsonSpan value, Shape shape, ConnectorSettings settings, ByteArrayOutputStream out)
      throws IOException {
    if (shape instanceof Shape.Maybe maybe) {
      write(value, maybe.value(), settings, out);
    } else if (shape instanceof Shape.Reversed reversed) {
      write(value, reversed.value(), settings, out);
    } else if (shape instanceof Shape.Many many && !value.elements().isEmpty()) {
      writeElements(value, many.element(), settings, out);
    } else if (shape instanceof Shape.SetOf set && !value.elements().isEmpty()) {
      writeElements(value, set.element(), settings, out);
    } else if (shape == Shape.Scalar.BYTES && value.startsWith('"') && !type.equals("bytes")) {
      out.write(Json.WIRE.write(settings.decode(value.text(), isKnown())));
    } else {
      String json = value.isNull() ? null : converted(value, shape, settings);
      if (json == null) {
        value.copyTo(out);
      } else {
        out.write(json.getBytes(UTF_8));
      }
    }
  }

  private void writeElements(
      JsonSpan array, Shape shape, ConnectorSettings settings, ByteArrayOutputStream out)
      throws IOException {
    char before = '[';
    for (JsonSpan element : array.elements()) {
      out.write(before);
      child(ITEMS).write(element, shape, settings, out);
      before = ',';
    }
    out.write(']');
  }

  /** Returns null if the value stays as it is. */
  private String converted(JsonSpan value, Shape shape, ConnectorSettings settings)
      throws IOException {
    if (UNITS.containsKey(name) && NUMBERS.contains(shape)) {
      return count(value, UNITS.get(name), settings.timeUnit());
    } else if (type.equals("bytes") && name.isEmpty() && shape == Shape.Scalar.STRING) {
      throw new DoubtException(
          "has a binary column for a String field",
          "Declare the field as a byte[]. To get Base64, give the connector binary.handling.mode=base64, "
              + Stops.START_FROM_TABLE);
    }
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

  /** A column's unit changes with its precision, and a field's must not. */
  private static String count(JsonSpan value, ChronoUnit sent, String declared) throws IOException {
    if (declared.isEmpty() && sent != ChronoUnit.MICROS) {
      String unit = sent.name().toLowerCase(Locale.ROOT);
      throw new DoubtException(
          "has a time in %s for a numeric field, whose unit is not declared".formatted(unit),
          "To name the unit that the input's times have, "
              + Stops.addAgainWith(ConnectorSettings.TIME_UNIT + "=millis, micros or nanos"));
    }
    Duration wanted =
        (declared.isEmpty() ? sent : ChronoUnit.valueOf(declared.toUpperCase(Locale.ROOT)))
            .getDuration();
    // The parser refuses a fraction for a whole number.
    return new BigDecimal(value.text())
        .multiply(BigDecimal.valueOf(sent.getDuration().toNanos()))
        .divide(BigDecimal.valueOf(wanted.toNanos()))
        .toPlainString();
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
