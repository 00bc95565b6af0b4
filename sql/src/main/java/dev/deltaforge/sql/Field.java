package dev.deltaforge.sql;

/** A column of a table or view. Only a DECIMAL has a precision and a scale. */
record Field(String name, Type type, int precision, int scale, boolean nullable, Width width) {
  static Field of(String name, Type type, boolean nullable) {
    return new Field(
        name, type, 2 * Dialect.ANY_SCALE, Dialect.ANY_SCALE, nullable, Width.named(type.name()));
  }

  Field notNull() {
    return new Field(name, type, precision, scale, false, width);
  }

  Field with(Width other) {
    return new Field(name, type, precision, scale, nullable, other);
  }

  RowType.Slot slot() {
    return new RowType.Slot(type, nullable, "@Named(" + Source.quote(name) + ") ");
  }
}
