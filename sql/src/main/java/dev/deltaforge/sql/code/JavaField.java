package dev.deltaforge.sql.code;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.sql.plan.Type;
import java.util.Optional;

/**
 * A field of a Java job's table, as SQL sees it.
 *
 * @param declared a Java type with the field's shape
 * @param conversion makes a value of the SQL type from $0
 */
record JavaField(String declared, Type type, String conversion, boolean nullable) {
  /** Returns nothing for bytes, records and collections. */
  static Optional<JavaField> of(Shape shape, Source source) {
    if (shape instanceof Shape.Reversed reversed) {
      return of(reversed.value(), source)
          .map(
              it ->
                  new JavaField("@Descending " + it.declared, it.type, it.conversion, it.nullable));
    } else if (shape instanceof Shape.Maybe maybe) {
      return of(maybe.value(), source)
          .map(it -> new JavaField("Optional<" + it.declared + ">", it.type, it.conversion, true));
    } else if (shape instanceof Shape.Choice choice) {
      String name = source.fresh("Choice");
      source.member("public enum %s {%s}".formatted(name, String.join(", ", choice.names())));
      return field(name, Type.VARCHAR, "$0.name()");
    } else if (shape instanceof Shape.Scalar scalar) {
      return switch (scalar) {
        case BOOLEAN -> plain(Type.BOOLEAN);
        case INT -> field("Integer", Type.BIGINT, "$0.longValue()");
        case LONG -> plain(Type.BIGINT);
        case FLOAT -> field("Float", Type.DOUBLE, "$0.doubleValue()");
        case DOUBLE -> plain(Type.DOUBLE);
        case DECIMAL -> plain(Type.DECIMAL);
        case STRING -> plain(Type.VARCHAR);
        case DATE -> plain(Type.DATE);
        case INSTANT -> plain(Type.TIMESTAMP);
        case UUID -> field("UUID", Type.VARCHAR, "$0.toString()");
        case BYTES -> Optional.empty();
      };
    }
    return Optional.empty();
  }

  Code read(String field) {
    Code value = Code.of(conversion.replace("$0", nullable ? field + ".get()" : field), type);
    return nullable
        ? new Code("(%s.isEmpty() ? null : %s)".formatted(field, value.java()), type, true)
        : value;
  }

  private static Optional<JavaField> plain(Type type) {
    return field(type.java(), type, "$0");
  }

  private static Optional<JavaField> field(String declared, Type type, String conversion) {
    return Optional.of(new JavaField(declared, type, conversion, false));
  }
}
