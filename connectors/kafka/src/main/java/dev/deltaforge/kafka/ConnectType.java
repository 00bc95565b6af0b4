package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_DATE;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.ValueRange;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A schema of Kafka Connect. It tells which numbers are dates and times, and which strings are
 * decimals or JSON, so that they can be written as the input's fields take them.
 *
 * @param unit that of a time, and otherwise null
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

  /** The times. One whose name has no unit is in milliseconds. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?:io\\.debezium\\.time|org\\.apache\\.kafka\\.connect\\.data)\\.(Micro|Nano|)(Time|Timestamp)");

  private static final String ITEMS = "items";
  private static final String KEYS = "keys";
  private static final String VALUES = "values";
  private static final String BITS = "io.debezium.data.Bits";

  /** PostgreSQL's dates, in days. Debezium sends an infinite one as a day outside them. */
  private static final ValueRange DAYS =
      ValueRange.of(
          LocalDate.of(-4713, 11, 24).toEpochDay(), LocalDate.of(5874897, 12, 31).toEpochDay());

  /** Those of PostgreSQL's decimals. With any other, the digits could fill the heap. */
  private static final ValueRange SCALES = ValueRange.of(-131_072, 16_383);

  /** What Debezium sends for an infinite timestamp. The ends of a long also stand for overflows. */
  private static final Set<String> INFINITE =
      Set.of(
          "9223372036825200000",
          "-9223372036832400000",
          Long.toString(Long.MAX_VALUE),
          Long.toString(Long.MIN_VALUE));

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
    } else if (type.equals("map")) {
      children.put(KEYS, of(schema.required(KEYS)));
      children.put(VALUES, of(schema.required(VALUES)));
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

  /** Returns a text that changes with the type, but not with its nulls, default or labels. */
  String signature() {
    Map<String, String> parts = new TreeMap<>();
    children.forEach((field, child) -> parts.put(field, child.signature()));
    return isKnown() ? type + " " + name + " " + scale + " " + parts : "";
  }

  boolean isKnown() {
    return !type.isEmpty();
  }

  /** Returns whether a value may be a float, JSON or a time's text, which have several forms. */
  boolean hasSpellings() {
    return List.of("float", "float32", "float64", "double", "struct").contains(type)
        || (type.equals("string") && !name.isEmpty());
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
    } else if (shape instanceof Shape.Struct struct && hasFields(value)) {
      writeFields(value, field -> shapeIn(struct, field), settings, out);
    } else if (shape instanceof Shape.MapOf map && hasFields(value)) {
      writeFields(value, field -> map.value(), settings, out);
    } else if (shape instanceof Shape.MapOf map
        && type.equals("map")
        && !value.elements().isEmpty()) {
      writePairs(value, map, settings, out);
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

  private boolean hasFields(JsonSpan value) {
    return (type.equals("struct") || type.equals("map")) && !value.fields().isEmpty();
  }

  /** Returns null for a field that is not declared. */
  private static Shape shapeIn(Shape.Struct struct, String name) {
    return struct.fields().stream()
        .filter(it -> it.name().equalsIgnoreCase(name))
        .min(Comparator.comparing(it -> !it.name().equals(name)))
        .map(Shape.Field::shape)
        .orElse(null);
  }

  private void writeFields(
      JsonSpan object,
      Function<String, Shape> shapes,
      ConnectorSettings settings,
      ByteArrayOutputStream out)
      throws IOException {
    char before = '{';
    for (Map.Entry<String, JsonSpan> field : object.fields().entrySet()) {
      out.write(before);
      out.write(Json.WIRE.write(field.getKey()));
      out.write(':');
      Shape shape = shapes.apply(field.getKey());
      if (shape == null) {
        field.getValue().copyTo(out);
      } else {
        child(type.equals("map") ? VALUES : field.getKey())
            .write(field.getValue(), shape, settings, out);
      }
      before = ',';
    }
    out.write('}');
  }

  /** The converter writes a map whose keys are no texts as an array of pairs. */
  private void writePairs(
      JsonSpan array, Shape.MapOf map, ConnectorSettings settings, ByteArrayOutputStream out)
      throws IOException {
    char before = '[';
    for (JsonSpan pair : array.elements()) {
      if (pair.elements().size() != 2) {
        throw new IOException("has a map whose entries are no pairs");
      }
      out.write(before);
      out.write("{\"key\":".getBytes(UTF_8));
      child(KEYS).write(pair.elements().get(0), map.key(), settings, out);
      out.write(",\"value\":".getBytes(UTF_8));
      child(VALUES).write(pair.elements().get(1), map.value(), settings, out);
      out.write('}');
      before = ',';
    }
    out.write(']');
  }

  /** Returns null if the value stays as it is. */
  private String converted(JsonSpan value, Shape shape, ConnectorSettings settings)
      throws IOException {
    if (unit != null && INFINITE.contains(value.text())) {
      throw new IOException("has an infinite timestamp, or one too far off for Debezium to send");
    } else if (unit != null && NUMBERS.contains(shape)) {
      return count(value, unit, settings.timeUnit());
    } else if (unit != null && name.endsWith("Timestamp")) {
      Instant sent = Instant.EPOCH.plus(Long.parseLong(value.text()), unit);
      return "\"" + settings.inZone(sent) + "\"";
    } else if (type.equals("bytes") && name.isEmpty() && shape != Shape.Scalar.BYTES) {
      throw new DoubtException(
          "has a binary column for a field that is no byte[]",
          "Declare the field as a byte[]. For a type that Debezium does not know, that has the value's text in UTF-8");
    } else if (settings.roundsDecimals()
        && shape == Shape.Scalar.DECIMAL
        && type.matches("double|float64")) {
      throw new DoubtException(
          "has a double for a decimal field, which may have lost digits",
          "Declare the field as a double, or give the connector decimal.handling.mode=precise. Then "
              + KafkaErrors.START_FROM_TABLE);
    }
    return switch (name) {
      case "org.apache.kafka.connect.data.Decimal" ->
          value.startsWith('"') ? decimal(value, scale, shape) : null;
      case "io.debezium.data.VariableScaleDecimal" ->
          decimal(value.required("value"), Integer.parseInt(value.text("scale")), shape);
      case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
          date(Long.parseLong(value.text()), shape);
      case "io.debezium.time.IsoDate" -> {
        String day = date(LocalDate.parse(value.text(), ISO_DATE).toEpochDay(), shape);
        yield shape == Shape.Scalar.DATE ? day : null;
      }
      case "io.debezium.time.IsoTimestamp" -> {
        Instant sent = Instant.parse(value.text());
        requireFinite(LocalDate.ofInstant(sent, ZoneOffset.UTC).toEpochDay());
        yield shape == Shape.Scalar.INSTANT ? "\"" + settings.inZone(sent) + "\"" : null;
      }
      case "io.debezium.time.IsoTime" -> {
        if (value.text().equals("00:00:00Z")) {
          throw new DoubtException(
              "has the time 00:00, which under time.precision.mode=isostring also stands for 24:00",
              "Leave that field out of the input, or give the connector another mode and declare the field as a long. Then "
                  + KafkaErrors.START_FROM_TABLE);
        }
        yield null;
      }
      case "io.debezium.time.MicroDuration", "io.debezium.time.NanoDuration" ->
          throw new DoubtException(
              "has an interval as a number, which Debezium only approximates",
              "Leave that field out of the input, or give the connector interval.handling.mode=string and declare the field as a String. Then "
                  + KafkaErrors.START_FROM_TABLE);
      case JSON -> shape instanceof Shape.Scalar ? null : json(value.text());
      default -> {
        requirePlain(shape);
        // This is a decimal under decimal.handling.mode=string. With no schema, it could be Base64.
        yield type.equals("string")
                && NUMBERS.contains(shape)
                && NUMBER.matcher(value.text()).matches()
            ? value.text()
            : null;
      }
    };
  }

  /** A name says that bytes or a number stand for something else. A text is always its text. */
  private void requirePlain(Shape shape) throws DoubtException {
    boolean isEncoded =
        type.equals("bytes")
            || type.startsWith("int")
            || type.startsWith("float")
            || type.equals("double");
    if (isEncoded
        && !name.isEmpty()
        && !name.equals("io.debezium.time.Year")
        && !(name.equals(BITS) && shape == Shape.Scalar.BYTES)) {
      throw new DoubtException(
          "has a value of the type %s, which cannot fill the field that the input declares for it"
              .formatted(name),
          name.equals(BITS)
              ? "Declare the field as a byte[], whose first byte has the lowest bits, or leave it out"
              : unit != null
                  ? "Declare the field as a long, or leave it out"
                  : "Leave that field out of the input");
    }
  }

  private static void requireFinite(long day) throws IOException {
    if (!DAYS.isValidValue(day)) {
      throw new IOException("has an infinite date, which no field can hold");
    }
  }

  private static String date(long day, Shape shape) throws IOException {
    requireFinite(day);
    return NUMBERS.contains(shape) ? null : "\"" + LocalDate.ofEpochDay(day) + "\"";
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
    if (NUMBERS.contains(shape)) {
      return number.toString();
    }
    return "\"" + (SCALES.isValidValue(scale) ? number.toPlainString() : number) + "\"";
  }
}
