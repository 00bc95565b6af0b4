package dev.deltaforge.sql;

import dev.deltaforge.api.codec.Shape;

/** A field of a Java job's table: a Java type of its shape, and a call that makes an SQL value. */
record JavaField(String declared, Type type, String conversion) {
  /** Returns null for bytes, records and collections. */
  static JavaField of(Shape shape, Source source) {
    if (shape instanceof Shape.Reversed reversed) {
      return around(of(reversed.value(), source), "@Descending %s");
    } else if (shape instanceof Shape.Maybe maybe) {
      return around(of(maybe.value(), source), "Optional<%s>");
    } else if (shape instanceof Shape.Choice choice) {
      String name = source.fresh("Choice");
      source.member("public enum %s {%s}".formatted(name, String.join(", ", choice.names())));
      return new JavaField(name, Type.VARCHAR, ".name()");
    } else if (!(shape instanceof Shape.Scalar scalar)) {
      return null;
    } else {
      return switch (scalar) {
        case INT -> new JavaField("Integer", Type.BIGINT, ".longValue()");
        case LONG -> new JavaField("Long", Type.BIGINT, "");
        case FLOAT -> new JavaField("Float", Type.DOUBLE, ".doubleValue()");
        case INSTANT -> new JavaField("Instant", Type.TIMESTAMP, "");
        case UUID -> new JavaField("UUID", Type.VARCHAR, ".toString()");
        case BYTES -> null;
        default -> new JavaField(Type.named(scalar.name()).java(), Type.named(scalar.name()), "");
      };
    }
  }

  boolean nullable() {
    return declared.contains("Optional<");
  }

  Code read(String field) {
    Code value = Code.of(field + (nullable() ? ".get()" : "") + conversion, type);
    return nullable() ? value.unless(field + ".isEmpty()") : value;
  }

  private static JavaField around(JavaField inner, String format) {
    return inner == null
        ? null
        : new JavaField(format.formatted(inner.declared), inner.type, inner.conversion);
  }
}
