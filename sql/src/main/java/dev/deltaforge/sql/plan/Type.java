package dev.deltaforge.sql.plan;

import dev.deltaforge.sql.syntax.Refusal;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeFamily;

/** The types that a view computes with. A decimal is a number here, and gets its scale at last. */
public enum Type {
  BOOLEAN("Boolean"),
  BIGINT("Long"),
  DECIMAL("BigDecimal"),
  DOUBLE("Double"),
  VARCHAR("String"),
  DATE("LocalDate"),
  TIMESTAMP("Instant"),

  // No column has these.
  MONTHS("Period"),
  INTERVAL("Duration"),
  PATTERN("Pattern");

  private final String java;

  Type(String java) {
    this.java = java;
  }

  /** Returns the simple name of its values' class. */
  public String java() {
    return java;
  }

  /** Returns the type of values that Calcite gives this type. */
  public static Type of(RelDataType type) {
    return switch (type.getSqlTypeName()) {
      case BOOLEAN -> BOOLEAN;
      case TINYINT, SMALLINT, INTEGER, BIGINT -> BIGINT;
      case DECIMAL -> DECIMAL;
      case REAL, FLOAT, DOUBLE -> DOUBLE;
      case CHAR, VARCHAR, NULL, UNKNOWN, SYMBOL -> VARCHAR;
      case DATE -> DATE;
      case TIMESTAMP -> TIMESTAMP;
      default -> {
        if (type.getSqlTypeName().getFamily() == SqlTypeFamily.INTERVAL_YEAR_MONTH) {
          yield MONTHS;
        } else if (type.getSqlTypeName().getFamily() == SqlTypeFamily.INTERVAL_DAY_TIME) {
          yield INTERVAL;
        }
        throw Refusal.of(
            "The type " + type.getSqlTypeName().getSpaceName(),
            type.getSqlTypeName().getSpaceName());
      }
    };
  }

  boolean widensTo(Type other) {
    return this == other
        || (this == BIGINT && other == DECIMAL)
        || ((this == BIGINT || this == DECIMAL) && other == DOUBLE)
        || (this == DATE && other == TIMESTAMP);
  }
}
