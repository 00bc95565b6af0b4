package dev.deltaforge.iceberg;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.formats.export.ParquetSink;
import java.util.ArrayList;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;

/** A table's shape as an Iceberg schema, with the column types of a Parquet export. */
final class Schemas {
  private Schemas() {}

  /** Returns a schema whose fields are numbered after {@code lastId}. */
  static Schema of(Shape.Struct shape, int lastId) {
    return new Schema(typeOf(shape, new AtomicInteger(lastId)).asStructType().fields());
  }

  /** Returns the table's schema if it fits the shape, and else one that shares no field with it. */
  static Schema next(Shape.Struct shape, TableMetadata table) {
    return fits(shape, table) ? table.schema() : of(shape, table.lastColumnId());
  }

  static boolean fits(Shape.Struct shape, TableMetadata table) {
    return TypeUtil.assignIncreasingFreshIds(table.schema())
        .asStruct()
        .equals(TypeUtil.assignIncreasingFreshIds(of(shape, 0)).asStruct());
  }

  /** Gives a Parquet file's columns the ids by which Iceberg finds them. */
  static MessageType number(MessageType columns, Schema schema) {
    return new MessageType(columns.getName(), number(columns, schema.asStruct()).getFields());
  }

  private static GroupType number(GroupType group, Type.NestedType type) {
    var columns = new ArrayList<>(group.getFields());
    for (int i = 0; i < columns.size(); i++) {
      Types.NestedField field = type.fields().get(i);
      var column = columns.get(i);
      if (field.type().isStructType()) {
        column = number(column.asGroupType(), field.type().asNestedType());
      } else if (field.type().isNestedType()) {
        GroupType repeated = column.asGroupType().getType(0).asGroupType();
        column = column.asGroupType().withNewFields(number(repeated, field.type().asNestedType()));
      }
      columns.set(i, column.withId(field.fieldId()));
    }
    return group.withNewFields(columns);
  }

  private static Types.NestedField field(String name, Shape shape, AtomicInteger ids) {
    int id = ids.incrementAndGet();
    Shape value = SinkTable.typeOf(shape);
    if (value instanceof Shape.Struct struct && struct.fields().isEmpty()) {
      return Types.NestedField.optional(id, name, Types.BooleanType.get());
    }
    return SinkTable.isOptional(shape)
        ? Types.NestedField.optional(id, name, typeOf(value, ids))
        : Types.NestedField.required(id, name, typeOf(value, ids));
  }

  private static Type typeOf(Shape shape, AtomicInteger ids) {
    if (shape instanceof Shape.Struct struct) {
      return Types.StructType.of(
          struct.fields().stream().map(it -> field(it.name(), it.shape(), ids)).toList());
    } else if (shape instanceof Shape.SetOf set) {
      return typeOf(new Shape.Many(set.element()), ids);
    } else if (shape instanceof Shape.Many many) {
      Types.NestedField element = field("element", many.element(), ids);
      return element.isOptional()
          ? Types.ListType.ofOptional(element.fieldId(), element.type())
          : Types.ListType.ofRequired(element.fieldId(), element.type());
    } else if (shape instanceof Shape.MapOf map) {
      Types.NestedField key = field("key", map.key(), ids);
      Types.NestedField value = field("value", map.value(), ids);
      return value.isOptional()
          ? Types.MapType.ofOptional(key.fieldId(), value.fieldId(), key.type(), value.type())
          : Types.MapType.ofRequired(key.fieldId(), value.fieldId(), key.type(), value.type());
    } else if (shape instanceof Shape.Choice) {
      return Types.StringType.get();
    }
    return switch ((Shape.Scalar) shape) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT -> Types.IntegerType.get();
      case LONG -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(ParquetSink.DECIMAL_DIGITS, ParquetSink.DECIMAL_SCALE);
      case STRING -> Types.StringType.get();
      case DATE -> Types.DateType.get();
      case INSTANT -> Types.TimestampType.withZone();
      case UUID -> Types.UUIDType.get();
      case BYTES -> Types.BinaryType.get();
    };
  }
}
