package dev.deltaforge.sql;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/** The types that a view computes with. A decimal is a number here, and gets its scale at last. */
enum Type {
  BOOLEAN("Boolean", "BOOL"),
  BIGINT("Long", "INTEGER", "INT", "SMALLINT", "TINYINT"),
  DECIMAL("BigDecimal", "NUMERIC"),
  DOUBLE("Double", "FLOAT", "REAL"),
  VARCHAR("String", "CHAR", "CHARACTER", "TEXT", "STRING"),
  DATE("LocalDate"),
  TIMESTAMP("Instant", "TIMESTAMPTZ"),

  // No column has these.
  MONTHS("Period"),
  INTERVAL("Duration"),
  PATTERN("Pattern");

  private final String java;
  final List<String> names;

  Type(String java, String... aliases) {
    this.java = java;
    names = Relation.concat(List.of(name()), List.of(aliases));
  }

  static List<Type> ofColumns() {
    return List.of(values()).subList(0, MONTHS.ordinal());
  }

  /** Returns the type of columns that has this name, or null. */
  static Type named(String name) {
    return ofColumns().stream().filter(it -> it.names.contains(name)).findAny().orElse(null);
  }

  static Type of(RelDataType type) {
    String name = type.getSqlTypeName().name();
    if (name.startsWith("INTERVAL")) {
      return name.matches(".*(YEAR|MONTH)") ? MONTHS : INTERVAL;
    } else if (named(name) == null && !name.matches("NULL|UNKNOWN|SYMBOL")) {
      throw Refusal.of("The type " + name, name);
    }
    return named(name) == null ? VARCHAR : named(name);
  }

  /** Returns the simple name of its values' class. */
  String java() {
    return java;
  }

  SqlTypeName sql() {
    return SqlTypeName.valueOf(name());
  }

  boolean widensTo(Type other) {
    return this == other
        || (this == BIGINT && other == DECIMAL)
        || ((this == BIGINT || this == DECIMAL) && other == DOUBLE)
        || (this == DATE && other == TIMESTAMP);
  }
}
