package dev.deltaforge.postgres;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.errors.Usage;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * A field as PostgreSQL keeps it.
 *
 * @param name quoted
 * @param type as PostgreSQL prints it
 */
record Column(String name, String type, boolean isOptional) {
  static final String JSON = "jsonb";
  static final String TEXT = "text";

  /** In these types, values that are different keys to us are equal, as 1.5 and 1.50 are. */
  private static final Set<String> LOOSELY_EQUAL =
      Set.of("numeric", "real", "double precision", JSON);

  private static final Set<String> RESERVED =
      Set.of("tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");

  static List<Column> of(SinkTable table) {
    for (Shape.Field field : table.shape().fields()) {
      Usage.require(
          !RESERVED.contains(field.name()),
          "PostgreSQL reserves the name of the field '%s' of table '%s'. Rename it with @Named, or leave it out with --fields."
              .formatted(field.name(), table.name()));
    }
    return table.shape().fields().stream()
        .map(
            it ->
                new Column(
                    Database.quote(it.name()),
                    typeOf(SinkTable.typeOf(it.shape())),
                    SinkTable.isOptional(it.shape())))
        .toList();
  }

  String declaration() {
    return name + " " + type;
  }

  /** Bytes compare much faster than words of a language do. */
  String keyType() {
    return type + (type.equals(TEXT) ? " COLLATE \"C\"" : "");
  }

  boolean fitsPrimaryKey() {
    return !isOptional && !LOOSELY_EQUAL.contains(type);
  }

  /** Neither type tells 1E+2 from 100, and {@code jsonb} has no -0.0. */
  boolean mergesValues() {
    return type.equals("numeric") || type.equals(JSON);
  }

  /** Returns an expression that any index takes, and that is equal for equal values, nulls too. */
  String indexed(String qualifier) {
    String value = qualifier + name;
    String brief =
        switch (type) {
          case TEXT, "bytea" -> "md5(" + value + ")";
          case JSON -> "md5(" + value + "::text)";
          default -> value;
        };
    return isOptional ? "(ARRAY[" + brief + "])" : brief;
  }

  private static String typeOf(Shape shape) {
    if (!(shape instanceof Shape.Scalar scalar)) {
      return shape instanceof Shape.Choice ? TEXT : JSON;
    }
    return switch (scalar) {
      case BOOLEAN -> "boolean";
      case INT -> "integer";
      case LONG -> "bigint";
      case FLOAT -> "real";
      case DOUBLE -> "double precision";
      case DECIMAL -> "numeric";
      case STRING -> TEXT;
      case DATE -> "date";
      case INSTANT -> "timestamp with time zone";
      case UUID -> "uuid";
      case BYTES -> "bytea";
    };
  }
}
