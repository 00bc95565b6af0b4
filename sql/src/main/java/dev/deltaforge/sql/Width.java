package dev.deltaforge.sql;

import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;

/**
 * The type that PostgreSQL gives a number. Ours are fewer, but this one decides whether a division
 * truncates, and how a cast rounds a half. There a sum of BIGINTs is a NUMERIC, and so is a mean.
 */
enum Width {
  /** Also all that is no number. */
  INTEGER,
  BIGINT,
  NUMERIC,
  FLOAT;

  /** Takes the name of a type. */
  static Width named(String name) {
    Type type = Type.named(name);
    if (type == Type.DECIMAL || type == Type.DOUBLE) {
      return type == Type.DECIMAL ? NUMERIC : FLOAT;
    }
    return name.equals("BIGINT") ? BIGINT : INTEGER;
  }

  static Width ofConstant(SqlNode value) {
    if (value instanceof SqlNumericLiteral number) {
      int bits = number.bigDecimalValue().toBigInteger().bitLength();
      return !number.isInteger() || bits >= Long.SIZE
          ? NUMERIC
          : bits < Integer.SIZE ? INTEGER : BIGINT;
    }
    return INTEGER;
  }

  static Width ofCall(String function, List<Width> operands) {
    Width widest = operands.stream().reduce(INTEGER, Width::or);
    return switch (function) {
      case "FILTER" -> operands.get(0);
      case "COUNT", "OVER", "TIMESTAMPDIFF" -> BIGINT;
      case "LENGTH", "CHAR_LENGTH", "POSITION" -> INTEGER;
      case "SUM" -> widest.or(widest == INTEGER ? BIGINT : NUMERIC);
      case "AVG" -> widest.or(NUMERIC);
      case "EXTRACT", "EPOCH" -> NUMERIC;
      case "ROUND", "FLOOR", "CEIL", "SIGN", "POWER", "SQRT", "EXP", "LN", "LOG10" ->
          widest == NUMERIC || (function.equals("ROUND") && operands.size() > 1) ? NUMERIC : FLOAT;
      default ->
          function.matches("[-+*/%]|MOD|ABS|MIN|MAX|COALESCE|NULLIF|GREATEST|LEAST")
              ? widest
              : INTEGER;
    };
  }

  Width or(Width other) {
    return compareTo(other) < 0 ? other : this;
  }

  boolean isWhole() {
    return compareTo(BIGINT) <= 0;
  }
}
