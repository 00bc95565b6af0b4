package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Shape;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.VariantLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * Writes Parquet's values as JSON. Dates, timestamps and UUIDs become their usual strings.
 *
 * <p>The shape that the input declares for a value settles two things: binary is text unless a
 * {@code byte[]} is wanted, and a MAP may fill a map, a record, or the group that it is made of. It
 * is the JSON's reader that checks types.
 */
final class ParquetValues {
  /** Stands for the shape of a value that the input does not declare. */
  private static final Shape UNDECLARED = new Shape.Struct(List.of());

  /** Printing a number takes time that grows faster than its length. */
  private static final int LONGEST_DECIMAL_BITS = 4000;

  private static final long JULIAN_DAY_OF_1970 = 2_440_588;
  private static final Duration HALF_OF_ALL_MICROS =
      ChronoUnit.MICROS.getDuration().multipliedBy(Long.MIN_VALUE).negated();

  private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);

  /** Before this, the old calendar also has other offsets of time zones. */
  private static final Instant FIRST_SAME_INSTANT = Instant.parse("1900-01-01T00:00:00Z");

  private static final Pattern NO_TEXT = Pattern.compile("INTERVAL|GEOMETRY|GEOGRAPHY|BSON");

  private final boolean isStrict;
  private final boolean hasJulianDates;
  private final boolean hasJulianInt96;
  private final Consumer<String> onMissing;
  private final Set<Type> compared = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Refuses nothing that an earlier release accepted. */
  ParquetValues() {
    isStrict = false;
    onMissing = column -> {};
    hasJulianDates = false;
    hasJulianInt96 = false;
  }

  /**
   * Takes the keys and values of the file's footer, where Spark notes its calendar.
   *
   * @param onMissing is told of each optional field that a group lacks
   */
  ParquetValues(Map<String, String> footer, Consumer<String> onMissing) {
    this.onMissing = onMissing;
    isStrict = true;
    // Most releases of Spark 2 do not say which they are.
    boolean isSpark2 =
        footer.containsKey("org.apache.spark.sql.parquet.row.metadata")
            && footer.getOrDefault("org.apache.spark.version", "2.").startsWith("2.");
    hasJulianDates =
        isSpark2
            || footer.containsKey("org.apache.spark.legacyDateTime")
            || "false".equals(footer.get("writer.date.proleptic"));
    hasJulianInt96 =
        isSpark2
            || footer.getOrDefault("org.apache.spark.version", "").startsWith("3.0.")
            || footer.containsKey("org.apache.spark.legacyINT96");
  }

  /** Writes all columns of a row, which are the input's fields and its delete marker. */
  void writeColumns(Group row, Shape wanted, JsonGenerator out) throws IOException {
    writeFields(row, wanted, name -> true, out);
  }

  private void writeObject(
      Group group, Shape wanted, Predicate<String> isWritten, JsonGenerator out)
      throws IOException {
    out.writeStartObject();
    writeFields(group, wanted, isWritten, out);
    out.writeEndObject();
  }

  private void writeFields(
      Group group, Shape wanted, Predicate<String> isWritten, JsonGenerator out)
      throws IOException {
    for (int field = 0; field < group.getType().getFieldCount(); field++) {
      String name = group.getType().getFieldName(field);
      if (isWritten.test(name)) {
        out.writeFieldName(name);
        writeField(group, field, fieldOf(wanted, name), out);
      }
    }
  }

  /** Writes a MAP for a record, whose fields its keys name as they would in JSON. */
  private void writeAsRecord(Group map, Shape.Struct wanted, JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (int i = 0; i < map.getFieldRepetitionCount(0); i++) {
      Group entry = map.getGroup(0, i);
      Type key = entry.getType().getType(0);
      if (!key.isPrimitive()
          || key.asPrimitiveType().getPrimitiveTypeName() != PrimitiveTypeName.BINARY) {
        if (!isStrict) {
          break;
        }
        throw new IOException(
            "its MAP '%s' is for a record, but its keys are not text"
                .formatted(map.getType().getName()));
      }
      String name = entry.getString(0, 0);
      if (wanted.names().stream().anyMatch(name::equalsIgnoreCase)
          && entry.getType().getFieldCount() > 1) {
        out.writeFieldName(name);
        writeField(entry, 1, fieldOf(wanted, name), out);
      }
    }
    out.writeEndObject();
  }

  private void writeField(Group group, int field, Shape wanted, JsonGenerator out)
      throws IOException {
    int count = group.getFieldRepetitionCount(field);
    if (group.getType().getType(field).isRepetition(Type.Repetition.REPEATED)) {
      out.writeStartArray();
      for (int i = 0; i < count; i++) {
        writeValue(group, field, i, elementOf(wanted), out);
      }
      out.writeEndArray();
    } else if (count == 0) {
      out.writeNull();
    } else {
      writeValue(group, field, 0, wanted, out);
    }
  }

  private void writeValue(Group group, int field, int i, Shape wanted, JsonGenerator out)
      throws IOException {
    Type type = group.getType().getType(field);
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    if (!type.isPrimitive()) {
      if (meaning instanceof ListLogicalTypeAnnotation || wrapsElement(group, type)) {
        writeField(group.getGroup(field, i), 0, wanted, out);
      } else if (wanted instanceof Shape.MapOf map && isMap(meaning)) {
        writeEntries(group.getGroup(field, i), map, out);
      } else if (wanted instanceof Shape.Struct record
          && isMap(meaning)
          && !type.asGroupType().getType(0).isPrimitive()
          && !sharesAField(type, record)) {
        writeAsRecord(group.getGroup(field, i), record, out);
      } else if (wanted instanceof Shape.Struct record) {
        if (isStrict
            && meaning instanceof VariantLogicalTypeAnnotation
            && !record.names().contains("metadata")) {
          throw new IOException(
              "its column '%s' is a VARIANT, which is not read".formatted(type.getName()));
        }
        reportMissing(type.asGroupType(), record);
        List<String> names = record.names();
        writeObject(
            group.getGroup(field, i),
            record,
            name -> standsForAny(name, type.asGroupType(), names),
            out);
      } else {
        writeObject(group.getGroup(field, i), wanted, name -> true, out);
      }
      return;
    }
    if (isStrict && (wanted == Shape.Scalar.INT || wanted == Shape.Scalar.LONG)) {
      checkWhole(group, field, i, wanted == Shape.Scalar.INT ? 0x1p31 : 0x1p53);
    }
    switch (type.asPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN -> out.writeBoolean(group.getBoolean(field, i));
      case FLOAT -> out.writeNumber((double) group.getFloat(field, i));
      case DOUBLE -> out.writeNumber(group.getDouble(field, i));
      case INT32 -> {
        int value = group.getInteger(field, i);
        writeInteger(isUnsigned(meaning) ? Integer.toUnsignedLong(value) : value, meaning, out);
      }
      case INT64 -> writeInteger(group.getLong(field, i), meaning, out);
      case BINARY, FIXED_LEN_BYTE_ARRAY ->
          writeBytes(group.getBinary(field, i), meaning, wanted, out);
      case INT96 -> out.writeString(instantOf(group.getInt96(field, i)).toString());
    }
  }

  private void reportMissing(GroupType group, Shape.Struct record) {
    if (compared.add(group)) {
      for (Shape.Field field : record.fields()) {
        if (field.shape().mayBeAbsent()
            && group.getFields().stream()
                .noneMatch(it -> it.getName().equalsIgnoreCase(field.name()))) {
          onMissing.accept(group.getName() + "." + field.name());
        }
      }
    }
  }

  /**
   * Refuses a value that would be another whole number if its writer had chosen another type. From
   * {@code tooLarge} on, the JSON's reader does that.
   */
  private static void checkWhole(Group group, int field, int i, double tooLarge)
      throws IOException {
    PrimitiveType type = group.getType().getType(field).asPrimitiveType();
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    double size =
        Math.abs(
            meaning instanceof Float16LogicalTypeAnnotation
                ? float16(group.getBinary(field, i))
                : type.getPrimitiveTypeName() == PrimitiveTypeName.FLOAT
                    ? group.getFloat(field, i)
                    : 0);
    double firstInexact = meaning instanceof Float16LogicalTypeAnnotation ? 0x1p11 : 0x1p24;
    if (meaning instanceof TimeLogicalTypeAnnotation time
        && time.getUnit() != LogicalTypeAnnotation.TimeUnit.MICROS) {
      throw new IOException(
          "its column '%s' is a TIME in %s, which a number cannot tell. Write it in microseconds, or as an integer"
              .formatted(type.getName(), time.getUnit()));
    } else if (size >= firstInexact && size < tooLarge) {
      throw new IOException(
          "its column '%s' has a float so large that it may have lost digits. Write it as an integer"
              .formatted(type.getName()));
    }
  }

  /** Older writers name a map's parts as they like, so the key and the value go by position. */
  private void writeEntries(Group map, Shape.MapOf wanted, JsonGenerator out) throws IOException {
    out.writeStartArray();
    for (int i = 0; i < map.getFieldRepetitionCount(0); i++) {
      Group entry = map.getGroup(0, i);
      out.writeStartObject();
      out.writeFieldName("key");
      writeField(entry, 0, wanted.key().plain(), out);
      if (entry.getType().getFieldCount() > 1) {
        out.writeFieldName("value");
        writeField(entry, 1, wanted.value().plain(), out);
      }
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  /** Refuses a name that a group has twice, as after a join. */
  static void checkNamedOnce(GroupType group) throws IOException {
    Set<String> names = new HashSet<>();
    for (Type column : group.getFields()) {
      if (!names.add(column.getName())) {
        throw Columns.namedTwice(column.getName());
      } else if (!column.isPrimitive()) {
        checkNamedOnce(column.asGroupType());
      }
    }
  }

  /** A column in another letter case stands for a field only if no sibling has the exact name. */
  static boolean standsForAny(String column, GroupType siblings, List<String> fields) {
    return fields.contains(column)
        || fields.stream()
            .anyMatch(field -> field.equalsIgnoreCase(column) && !siblings.containsField(field));
  }

  private static boolean sharesAField(Type group, Shape.Struct record) {
    return record.names().stream().anyMatch(group.asGroupType()::containsField);
  }

  private static boolean isMap(LogicalTypeAnnotation meaning) {
    return meaning instanceof MapLogicalTypeAnnotation
        || meaning instanceof MapKeyValueTypeAnnotation;
  }

  /** Reads the timestamp that Spark writes by default: nanoseconds, and then a Julian day. */
  Instant instantOf(Binary int96) throws IOException {
    ByteBuffer parts = ByteBuffer.wrap(int96.getBytesUnsafe()).order(ByteOrder.LITTLE_ENDIAN);
    long nanos = parts.getLong();
    Instant time =
        Instant.EPOCH.plus(parts.getInt() - JULIAN_DAY_OF_1970, ChronoUnit.DAYS).plusNanos(nanos);
    // Spark counts microseconds from Julian day 0 in a long, which wraps after the year 287,564.
    return checked(
        time.isBefore(Instant.EPOCH.minus(HALF_OF_ALL_MICROS))
            ? time.plus(HALF_OF_ALL_MICROS.multipliedBy(2))
            : time,
        hasJulianInt96);
  }

  private static Shape fieldOf(Shape record, String name) {
    if (record instanceof Shape.Struct struct) {
      for (Shape.Field field : struct.fields()) {
        if (field.name().equals(name)) {
          return field.shape().plain();
        }
      }
      for (Shape.Field field : struct.fields()) {
        if (field.name().equalsIgnoreCase(name)) {
          return field.shape().plain();
        }
      }
    }
    return record instanceof Shape.MapOf map ? map.value().plain() : UNDECLARED;
  }

  static Shape elementOf(Shape collection) {
    if (collection instanceof Shape.Many many) {
      return many.element().plain();
    } else if (collection instanceof Shape.SetOf set) {
      return set.element().plain();
    }
    return collection instanceof Shape.MapOf map ? map.entry() : UNDECLARED;
  }

  /** Tells a list's middle level from an older list's element, by the format's own rules. */
  private static boolean wrapsElement(Group parent, Type type) {
    return parent.getType().getLogicalTypeAnnotation() instanceof ListLogicalTypeAnnotation
        && type.asGroupType().getFieldCount() == 1
        && !type.getName().equals("array")
        && !type.getName().equals(parent.getType().getName() + "_tuple");
  }

  private void writeInteger(long value, LogicalTypeAnnotation meaning, JsonGenerator out)
      throws IOException {
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      out.writeNumber(BigDecimal.valueOf(value, decimal.getScale()));
    } else if (meaning instanceof DateLogicalTypeAnnotation) {
      out.writeString(dateOf(value).toString());
    } else if (meaning instanceof TimestampLogicalTypeAnnotation timestamp) {
      out.writeString(instantOf(value, timestamp).toString());
    } else {
      out.writeNumber(isUnsigned(meaning) ? Long.toUnsignedString(value) : Long.toString(value));
    }
  }

  LocalDate dateOf(long day) throws IOException {
    LocalDate date = LocalDate.ofEpochDay(day);
    checkCalendar(hasJulianDates && date.isBefore(FIRST_GREGORIAN_DAY));
    return date;
  }

  Instant instantOf(long value, TimestampLogicalTypeAnnotation timestamp) throws IOException {
    ChronoUnit unit = ChronoUnit.valueOf(timestamp.getUnit().name());
    // Spark never shifts a timestamp without a zone.
    return checked(Instant.EPOCH.plus(value, unit), hasJulianDates && timestamp.isAdjustedToUTC());
  }

  static BigDecimal decimalOf(byte[] bytes, DecimalLogicalTypeAnnotation decimal)
      throws IOException {
    BigInteger digits = new BigInteger(bytes);
    if (digits.bitLength() > LONGEST_DECIMAL_BITS) {
      throw new IOException("it has a decimal of over 1000 digits");
    }
    return new BigDecimal(digits, decimal.getScale());
  }

  static UUID uuidOf(Binary value) {
    ByteBuffer halves = ByteBuffer.wrap(value.getBytesUnsafe());
    return new UUID(halves.getLong(), halves.getLong());
  }

  private static Instant checked(Instant time, boolean isJulian) throws IOException {
    checkCalendar(isJulian && time.isBefore(FIRST_SAME_INSTANT));
    return time;
  }

  private static void checkCalendar(boolean wouldShift) throws IOException {
    if (wouldShift) {
      throw new IOException(
          """
          it has a date before 1582-10-15 or a time before 1900 in Spark's legacy calendar, which \
          would be read as another. Write it with Spark 3 or later in the rebase mode CORRECTED""");
    }
  }

  /** Text passes as bytes, so that bad UTF-8 is caught where that of every other format is. */
  void writeBytes(Binary value, LogicalTypeAnnotation meaning, Shape wanted, JsonGenerator out)
      throws IOException {
    byte[] bytes = value.getBytesUnsafe();
    if (wanted == Shape.Scalar.BYTES) {
      out.writeBinary(bytes);
    } else if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      out.writeNumber(decimalOf(bytes, decimal));
    } else if (meaning instanceof UUIDLogicalTypeAnnotation) {
      out.writeString(uuidOf(value).toString());
    } else if (meaning instanceof Float16LogicalTypeAnnotation) {
      out.writeNumber(float16(value));
    } else if (isStrict
        && meaning != null
        && !(meaning instanceof StringLogicalTypeAnnotation)
        && NO_TEXT.matcher(meaning.toString()).lookingAt()) {
      throw new IOException(
          "it has a value of the type %.40s, which fills only a byte[]".formatted(meaning));
    } else {
      out.writeUTF8String(bytes, 0, bytes.length);
    }
  }

  /** Java has this only from release 20 on. */
  private static double float16(Binary value) {
    short bits = ByteBuffer.wrap(value.getBytesUnsafe()).order(ByteOrder.LITTLE_ENDIAN).getShort();
    int exponent = bits >> 10 & 0x1F;
    int fraction = bits & 0x3FF;
    double size;
    if (exponent == 0x1F) {
      size = fraction == 0 ? Double.POSITIVE_INFINITY : Double.NaN;
    } else {
      size = Math.scalb(exponent == 0 ? 2.0 * fraction : 1024.0 + fraction, exponent - 25);
    }
    return bits < 0 ? -size : size;
  }

  private static boolean isUnsigned(LogicalTypeAnnotation meaning) {
    return meaning instanceof IntLogicalTypeAnnotation integer && !integer.isSigned();
  }
}
