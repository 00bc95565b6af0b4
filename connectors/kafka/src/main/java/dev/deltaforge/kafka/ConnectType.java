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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A schema of Kafka Connect. It tells which numbers are dates and times, and which strings are
 * decimals or JSON, so that they can be written as the input's fields take them.
 *
 * @param unit that of a time or a duration, and otherwise null
 */
record ConnectType(
    String type,
    String name,
    int scale,
    ChronoUnit unit,
    boolean isOptional,
    Map<String, ConnectType> children) {
  /** That of a message which has no schema. */
  static final ConnectType UNKNOWN = new ConnectType("", "", 0, null, false, Map.of());

  /** The times and durations. One whose name has no unit is in milliseconds. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?:io\\.debezium\\.time|org\\.apache\\.kafka\\.connect\\.data)\\.(Micro|Nano|)(Time|Timestamp|Duration)");

  private static final String ITEMS = "items";
  private static final String JSON = "io.debezium.data.Json";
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
    String scale = parameters == null ? "" : parameters.text("scale");
    String name = schema.text("name");
    return new ConnectType(
        type,
        name,
        scale.isEmpty() ? 0 : Integer.parseInt(scale),
        unitOf(name),
        schema.text("optional").equals("true"),
        children);
  }

  private static ChronoUnit unitOf(String name) {
    Matcher time = TIME.matcher(name);
    if (!time.matches()) {
      return null;
    }
    return switch (time.group(1)) {
      case "Micro" -> ChronoUnit.MICROS;
      case "Nano" -> ChronoUnit.NANOS;
      default -> ChronoUnit.MILLIS;
    };
  }

  ConnectType child(String field) {
    return children.getOrDefault(field, UNKNOWN);
  }

  /** Returns the type of a struct whose only field has this type. */
  ConnectType asField(String field) {
    return !isKnown()
        ? UNKNOWN
        : new ConnectType("struct", "", 0, null, false, Map.of(field, this));
  }

  boolean isKnown() {
    return !type.isEmpty();
  }

  /** Debezium has no placeholder for most arrays, for bits, or for bytes that it sends as text. */
  boolean mayLackPlaceholder(Shape field) {
    Shape shape = field instanceof Shape.Maybe maybe ? maybe.value() : field;
    return shape == Shape.Scalar.BYTES
        ? !type.equals("bytes") || !name.isEmpty()
        : !(shape instanceof Shape.Scalar || shape instanceof Shape.Choice || name.equals(JSON));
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
    if (unit != null && NUMBERS.contains(shape)) {
      return count(value, unit, settings.timeUnit());
    } else if (unit != null && name.endsWith("Timestamp")) {
      Instant sent = Instant.EPOCH.plus(Long.parseLong(value.text()), unit);
      return "\"" + settings.inZone(sent) + "\"";
    } else if (type.equals("bytes") && name.isEmpty() && shape == Shape.Scalar.STRING) {
      throw new DoubtException(
          "has a binary column for a String field",
          "Declare the field as a byte[]. To get Base64, give the connector binary.handling.mode=base64, "
              + KafkaErrors.START_FROM_TABLE);
    }
    return switch (name) {
      case "org.apache.kafka.connect.data.Decimal" ->
          value.startsWith('"') ? decimal(value, scale, shape) : null;
      case "io.debezium.data.VariableScaleDecimal" ->
          decimal(value.required("value"), Integer.parseInt(value.text("scale")), shape);
      case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
          NUMBERS.contains(shape)
              ? null
              : "\"" + LocalDate.ofEpochDay(Long.parseLong(value.text())) + "\"";
      case JSON -> shape instanceof Shape.Scalar ? null : json(value.text());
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
              + KafkaErrors.addAgainWith(ConnectorSettings.TIME_UNIT + "=millis, micros or nanos"));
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
}
