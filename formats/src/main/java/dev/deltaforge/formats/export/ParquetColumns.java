package dev.deltaforge.formats.export;

import static dev.deltaforge.formats.export.ParquetSink.DECIMAL_DIGITS;
import static dev.deltaforge.formats.export.ParquetSink.DECIMAL_SCALE;
import static org.apache.parquet.schema.LogicalTypeAnnotation.dateType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.decimalType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.stringType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.timestampType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.uuidType;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Partitions;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;

/** A shape as Parquet sees it: each field's column type, and how its bytes get there. */
final class ParquetColumns {
  private static final int DECIMAL_BYTES = 16;

  private static final int UUID_BYTES = 16;

  private final RowReader in = new RowReader();
  private final RowWriter utf8 = new RowWriter();
  private final List<Column> columns;
  private final String advice;

  /** Its {@code copy} writes the whole field, or nothing if it is absent. */
  private record Column(Type type, Consumer<RecordConsumer> copy) {}

  ParquetColumns(Shape.Struct shape, String advice) {
    this.advice = advice;
    columns = columnsOf(shape);
  }

  MessageType schema() {
    return new MessageType("table", columns.stream().map(Column::type).toList());
  }

  /** Writes a row, which starts with its partition. */
  void write(byte[] row, RecordConsumer out) {
    in.reset(row, Partitions.PREFIX);
    out.startMessage();
    copyAll(columns, out);
    out.endMessage();
  }

  private List<Column> columnsOf(Shape.Struct struct) {
    List<Column> fields = new ArrayList<>();
    for (Shape.Field field : struct.fields()) {
      fields.add(column(field.shape(), field.name(), fields.size(), Repetition.REQUIRED));
    }
    return fields;
  }

  private Column column(Shape shape, String name, int index, Repetition repetition) {
    if (shape instanceof Shape.Reversed reversed) {
      Column value = column(reversed.value(), name, index, repetition);
      return new Column(
          value.type,
          out -> {
            in.invert();
            value.copy.accept(out);
            in.invert();
          });
    }
    if (shape instanceof Shape.Maybe maybe) {
      Column value = column(maybe.value(), name, index, Repetition.OPTIONAL);
      return new Column(
          value.type,
          out -> {
            if (in.readBoolean()) {
              value.copy.accept(out);
            }
          });
    }
    if (shape instanceof Shape.Struct struct && struct.fields().isEmpty()) {
      // Parquet has no empty group, so this becomes a column that is true wherever there is one.
      return new Column(
          Types.optional(PrimitiveTypeName.BOOLEAN).named(name),
          out -> {
            out.startField(name, index);
            out.addBoolean(true);
            out.endField(name, index);
          });
    }
    Column value = value(shape, name, repetition);
    return new Column(
        value.type,
        out -> {
          out.startField(name, index);
          value.copy.accept(out);
          out.endField(name, index);
        });
  }

  private Column value(Shape shape, String name, Repetition repetition) {
    if (shape instanceof Shape.Many many) {
      Column element = column(many.element(), "element", 0, Repetition.REQUIRED);
      return new Column(
          Types.list(repetition).element(element.type).named(name),
          out -> copyRepeated("list", List.of(element), out));
    }
    if (shape instanceof Shape.SetOf set) {
      return value(new Shape.Many(set.element()), name, repetition);
    }
    if (shape instanceof Shape.MapOf map) {
      List<Column> entry = columnsOf(map.entry());
      return new Column(
          Types.map(repetition).key(entry.get(0).type).value(entry.get(1).type).named(name),
          out -> copyRepeated("key_value", entry, out));
    }
    if (shape instanceof Shape.Struct struct) {
      List<Column> fields = columnsOf(struct);
      Type[] types = fields.stream().map(Column::type).toArray(Type[]::new);
      return new Column(
          Types.buildGroup(repetition).addFields(types).named(name),
          out -> {
            out.startGroup();
            copyAll(fields, out);
            out.endGroup();
          });
    }
    Type text = Types.primitive(PrimitiveTypeName.BINARY, repetition).as(stringType()).named(name);
    if (shape instanceof Shape.Choice choice) {
      List<Binary> names = choice.names().stream().map(Binary::fromString).toList();
      return new Column(text, out -> out.addBinary(names.get((int) in.readLong())));
    }
    return switch ((Shape.Scalar) shape) {
      case STRING -> new Column(text, out -> out.addBinary(readString()));
      case BOOLEAN ->
          new Column(
              Types.primitive(PrimitiveTypeName.BOOLEAN, repetition).named(name),
              out -> out.addBoolean(in.readBoolean()));
      case INT ->
          new Column(
              Types.primitive(PrimitiveTypeName.INT32, repetition).named(name),
              out -> out.addInteger((int) in.readLong()));
      case LONG ->
          new Column(
              Types.primitive(PrimitiveTypeName.INT64, repetition).named(name),
              out -> out.addLong(in.readLong()));
      case DOUBLE ->
          new Column(
              Types.primitive(PrimitiveTypeName.DOUBLE, repetition).named(name),
              out -> out.addDouble(in.readDouble()));
      case FLOAT ->
          new Column(
              Types.primitive(PrimitiveTypeName.FLOAT, repetition).named(name),
              out -> out.addFloat(in.readFloat()));
      case DATE ->
          new Column(
              Types.primitive(PrimitiveTypeName.INT32, repetition).as(dateType()).named(name),
              out -> out.addInteger(readDays(name)));
      case INSTANT ->
          new Column(
              Types.primitive(PrimitiveTypeName.INT64, repetition)
                  .as(timestampType(/* isAdjustedToUTC= */ true, TimeUnit.MICROS))
                  .named(name),
              out -> out.addLong(readMicros(name)));
      case UUID ->
          new Column(
              Types.primitive(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY, repetition)
                  .length(UUID_BYTES)
                  .as(uuidType())
                  .named(name),
              out -> out.addBinary(readUuid()));
      case BYTES ->
          new Column(
              Types.primitive(PrimitiveTypeName.BINARY, repetition).named(name),
              out -> out.addBinary(Binary.fromConstantByteArray(in.readBinary())));
      case DECIMAL ->
          new Column(
              Types.primitive(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY, repetition)
                  .length(DECIMAL_BYTES)
                  .as(decimalType(DECIMAL_SCALE, DECIMAL_DIGITS))
                  .named(name),
              out -> out.addBinary(readDecimal(name)));
    };
  }

  private static void copyAll(List<Column> fields, RecordConsumer out) {
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).copy.accept(out);
    }
  }

  private void copyRepeated(String group, List<Column> fields, RecordConsumer out) {
    out.startGroup();
    if (in.readBoolean()) {
      out.startField(group, 0);
      do {
        out.startGroup();
        copyAll(fields, out);
        out.endGroup();
      } while (in.readBoolean());
      out.endField(group, 0);
    }
    out.endGroup();
  }

  private Binary readString() {
    in.readUtf8(utf8.truncate(0));
    return Binary.fromReusedByteArray(utf8.bytes(), 0, utf8.length());
  }

  private Binary readUuid() {
    UUID value = in.readUuid();
    ByteBuffer bytes = ByteBuffer.allocate(UUID_BYTES);
    bytes.putLong(value.getMostSignificantBits()).putLong(value.getLeastSignificantBits());
    return Binary.fromConstantByteArray(bytes.array());
  }

  private int readDays(String field) {
    LocalDate value = in.readDate();
    if (value.toEpochDay() != (int) value.toEpochDay()) {
      throw doesNotFit(field, value, "DATE", "keep it within 5 million years");
    }
    return (int) value.toEpochDay();
  }

  /**
   * Refuses digits below a microsecond, without which two keys could become one. A column of
   * nanoseconds would end in the year 2262, before the usual "never" of 9999-12-31.
   */
  private long readMicros(String field) {
    Instant value = in.readInstant();
    if (value.getNano() % 1000 != 0) {
      throw doesNotFit(
          field, value, "TIMESTAMP(MICROS)", "call truncatedTo(ChronoUnit.MICROS) on it");
    }
    try {
      return Math.addExact(
          Math.multiplyExact(value.getEpochSecond(), 1_000_000), value.getNano() / 1000);
    } catch (ArithmeticException e) {
      throw doesNotFit(field, value, "TIMESTAMP(MICROS)", "keep it within 290,000 years");
    }
  }

  private DeltaForgeException doesNotFit(String field, Object value, String type, String remedy) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        The field '%s' holds %s, which Parquet's %s cannot hold exactly. \
        %s, or %s in the job."""
            .formatted(field, value, type, advice, remedy));
  }

  private Binary readDecimal(String field) {
    BigDecimal exact = in.readDecimal();
    // A column has one scale, so trailing zeros have no bearing on whether a value fits.
    BigDecimal value =
        exact.scale() > DECIMAL_SCALE || exact.signum() == 0 ? Scales.drop(exact) : exact;
    if (value.scale() > DECIMAL_SCALE
        || (long) value.precision() - value.scale() > DECIMAL_DIGITS - DECIMAL_SCALE) {
      throw doesNotFit(
          field, value, "DECIMAL(%d, %d)".formatted(DECIMAL_DIGITS, DECIMAL_SCALE), "round it");
    }
    byte[] digits = value.setScale(DECIMAL_SCALE).unscaledValue().toByteArray();
    byte[] fixed = new byte[DECIMAL_BYTES];
    Arrays.fill(fixed, (byte) (value.signum() < 0 ? -1 : 0));
    System.arraycopy(digits, 0, fixed, DECIMAL_BYTES - digits.length, digits.length);
    return Binary.fromConstantByteArray(fixed);
  }
}
