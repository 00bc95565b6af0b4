package dev.deltaforge.store.read;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.protocol.TableSchema;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Locale;

/** Describes tables' shapes to readers. */
public final class TableSchemas {
  private TableSchemas() {}

  /** Describes a table of a version, or throws {@code NOT_FOUND}. */
  public static TableSchema of(Version version, String name) {
    Table table = version.table(name);
    return new TableSchema(
        name,
        version.number(),
        version.id(),
        table.shape().first(table.keyFields()).names(),
        fieldsOf(table.shape()));
  }

  /** Describes the fields of a row or a record. */
  public static List<TableSchema.Field> fieldsOf(Shape.Struct struct) {
    return struct.fields().stream().map(it -> field(it.name(), it.shape(), false)).toList();
  }

  private static TableSchema.Field field(String name, Shape shape, boolean optional) {
    if (shape instanceof Shape.Maybe maybe) {
      return field(name, maybe.value(), true);
    } else if (shape instanceof Shape.Reversed reversed) {
      return field(name, reversed.value(), optional);
    } else if (shape instanceof Shape.Choice choice) {
      return new TableSchema.Field(name, "enum", optional, choice.names(), null);
    } else if (shape instanceof Shape.Many many) {
      return new TableSchema.Field(name, "list", optional, null, element(many.element()));
    } else if (shape instanceof Shape.SetOf set) {
      return new TableSchema.Field(name, "set", optional, null, element(set.element()));
    } else if (shape instanceof Shape.MapOf map) {
      return new TableSchema.Field(name, "map", optional, null, fieldsOf(map.entry()));
    } else if (shape instanceof Shape.Struct struct) {
      return new TableSchema.Field(name, "record", optional, null, fieldsOf(struct));
    }
    return new TableSchema.Field(
        name, ((Shape.Scalar) shape).name().toLowerCase(Locale.ROOT), optional, null, null);
  }

  private static List<TableSchema.Field> element(Shape shape) {
    return List.of(field("element", shape, false));
  }
}
