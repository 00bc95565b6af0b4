package dev.deltaforge.sql.syntax;

import org.apache.calcite.sql.type.SqlTypeName;

/** A column of a table or view. Only a DECIMAL has a precision and a scale. */
public record Field(String name, SqlTypeName type, int precision, int scale, boolean nullable) {
  public static Field of(String name, SqlTypeName type, boolean nullable) {
    return new Field(name, type, 2 * Dialect.ANY_SCALE, Dialect.ANY_SCALE, nullable);
  }

  Field notNull() {
    return new Field(name, type, precision, scale, false);
  }
}
