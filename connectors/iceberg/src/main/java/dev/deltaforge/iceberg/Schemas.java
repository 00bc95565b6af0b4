package dev.deltaforge.iceberg;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.formats.export.ParquetSink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;

/** A table's shape as an Iceberg schema, with the column types of a Parquet export. */
final class Schemas {
  /** Gives out each id once, though a column that a user renamed has had two names. */
  private static final class Ids {
    private final Set<Integer> taken = new HashSet<>();
    private int last;

    Ids(int last) {
      this.last = last;
    }

    int take(List<Types.NestedField> earlier) {
      for (Types.NestedField field : earlier) {
        if (taken.add(field.fieldId())) {
          return field.fieldId();
        }
      }
      return ++last;
    }
  }

  private Schemas() {}

  /** Returns a schema whose fields are numbered after {@code lastId}. */
  static Schema of(Shape.Struct shape, int lastId) {
    return new Schema(typeOf(shape, List.of(), new Ids(lastId)).asStructType().fields());
  }

  /**
   * Returns the table's schema for a shape. A field keeps the id that it has had under the same
   * name and type, or a type that Iceberg widens to it, since some readers bind a filter on an
   * older snapshot to the newest schema.
   */
  static Schema next(Shape.Struct shape, TableMetadata table) {
    if (fits(shape, table)) {
      return table.schema();
    }
    List<Type> earlier =
        Stream.concat(Stream.of(table.schema()), table.schemas().stream())
            .<Type>map(Schema::asStruct)
            .toList();
    return new Schema(
        typeOf(shape, earlier, new Ids(table.lastColumnId())).asStructType().fields());
  }

  static boolean fits(Shape.Struct shape, TableMetadata table) {
    Type current = table.schema().asStruct();
    return typeOf(shape, List.of(current), new Ids(table.lastColumnId())).equals(current);
  }

  /** A column that somebody has dropped and added again, or swapped, has another id. */
  static boolean areThoseOfItsFiles(TableMetadata table) {
    Integer id = table.currentSnapshot().schemaId();
    Schema written = id == null ? table.schema() : table.schemasById().get(id);
    return written != null
        && TypeUtil.indexByName(written.asStruct())
            .equals(TypeUtil.indexByName(table.schema().asStruct()));
  }

  /**
   * Returns a column of a tag or branch whose name has another id in the newest schema. pyiceberg
   * would filter it as if it had only nulls.
   */
  static Optional<String> replacedAt(String ref, TableMetadata table, Schema newest) {
    Integer id = table.snapshot(table.ref(ref).snapshotId()).schemaId();
    return Optional.ofNullable(id)
        .map(table.schemasById()::get)
        .flatMap(it -> replacedIn(it.asStruct(), newest.asStruct()));
  }

  /** No filter reaches into a list or a map, and one may ignore the case of names. */
  private static Optional<String> replacedIn(Types.StructType older, Types.StructType newest) {
    for (Types.NestedField old : older.fields()) {
      Types.NestedField now =
          newest.fields().stream()
              .filter(it -> it.name().equalsIgnoreCase(old.name()))
              .min(Comparator.comparing(it -> !it.name().equals(old.name())))
              .orElse(old);
      if (now.fieldId() != old.fieldId()) {
        return Optional.of(old.name());
      } else if (old.type().isStructType() && now.type().isStructType()) {
        Optional<String> inner = replacedIn(old.type().asStructType(), now.type().asStructType());
        if (inner.isPresent()) {
          return Optional.of(old.name() + "." + inner.get());
        }
      }
    }
    return Optional.empty();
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

  private static Types.NestedField field(String name, Shape shape, List<Type> parents, Ids ids) {
    Shape value = SinkTable.typeOf(shape);
    if (value instanceof Shape.Struct struct && struct.fields().isEmpty()) {
      return field(name, new Shape.Maybe(Shape.Scalar.BOOLEAN), parents, ids);
    }
    List<Types.NestedField> all =
        parents.stream().flatMap(parent -> parent.asNestedType().fields().stream()).toList();
    // An id that has been widened never becomes narrow again.
    List<Types.NestedField> earlier =
        all.stream()
            .filter(it -> it.name().equals(name))
            .filter(
                it ->
                    all.stream()
                        .allMatch(
                            use -> use.fieldId() != it.fieldId() || isOfKind(use.type(), value)))
            .toList();
    int id = ids.take(earlier);
    Type type =
        typeOf(
            value,
            earlier.stream().filter(it -> it.fieldId() == id).map(Types.NestedField::type).toList(),
            ids);
    // Older snapshots may have nulls there, which readers would not look for.
    return SinkTable.isOptional(shape)
            || earlier.stream().anyMatch(it -> it.fieldId() == id && it.isOptional())
        ? Types.NestedField.optional(id, name, type)
        : Types.NestedField.required(id, name, type);
  }

  private static boolean isOfKind(Type type, Shape shape) {
    Type wanted = typeOf(shape, List.of(), new Ids(0));
    return wanted.isNestedType()
        ? type.typeId() == wanted.typeId()
        : TypeUtil.isPromotionAllowed(type, wanted.asPrimitiveType());
  }

  private static Type typeOf(Shape shape, List<Type> earlier, Ids ids) {
    if (shape instanceof Shape.Struct struct) {
      return Types.StructType.of(
          struct.fields().stream().map(it -> field(it.name(), it.shape(), earlier, ids)).toList());
    } else if (shape instanceof Shape.SetOf set) {
      return typeOf(new Shape.Many(set.element()), earlier, ids);
    } else if (shape instanceof Shape.Many many) {
      Types.NestedField element = field("element", many.element(), earlier, ids);
      return element.isOptional()
          ? Types.ListType.ofOptional(element.fieldId(), element.type())
          : Types.ListType.ofRequired(element.fieldId(), element.type());
    } else if (shape instanceof Shape.MapOf map) {
      Types.NestedField key = field("key", map.key(), earlier, ids);
      Types.NestedField value = field("value", map.value(), earlier, ids);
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
