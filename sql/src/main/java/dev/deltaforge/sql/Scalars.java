package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Form;
import dev.deltaforge.sql.Expr.Literal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.util.TimestampString;

/** Gives Calcite's literals and calls their meaning. */
final class Scalars {
  private Scalars() {}

  static Expr literal(RexLiteral literal) {
    Type type = Type.of(literal.getType());
    if (literal.isNull()) {
      return Exprs.nullOf(type);
    } else if (literal.getTypeName() == SqlTypeName.SYMBOL) {
      return Exprs.of(((Enum<?>) literal.getValue()).name());
    }
    return switch (type) {
      case BOOLEAN -> literal.isAlwaysTrue() ? Expr.TRUE : Expr.FALSE;
      case BIGINT -> Exprs.of(literal.getValueAs(BigDecimal.class).longValueExact());
      case DECIMAL -> made(type, "new BigDecimal(\"%s\")", literal.getValueAs(BigDecimal.class));
      case DOUBLE -> new Literal(type, Double.toHexString(literal.getValueAs(Double.class) + 0.0));
      case VARCHAR, PATTERN -> Exprs.of(literal.getValueAs(String.class));
      case DATE -> made(type, "LocalDate.ofEpochDay(%s)", literal.getValueAs(Integer.class));
      case TIMESTAMP ->
          made(type, "Times.parse(\"%s\")", literal.getValueAs(TimestampString.class));
      case MONTHS -> made(type, "Period.ofMonths(%s)", literal.getValueAs(Integer.class));
      case INTERVAL -> made(type, "Duration.ofMillis(%sL)", literal.getValueAs(Long.class));
    };
  }

  static Expr call(RexCall call, List<Expr> operands) {
    return Exprs.cast(meaningOf(call, operands), Type.of(call.getType()));
  }

  private static Expr made(Type type, String java, Object value) {
    return Exprs.call(type, java.replace("%s", value.toString()));
  }

  private static Expr meaningOf(RexCall call, List<Expr> operands) {
    String name = call.getOperator().getName();
    Type type = Type.of(call.getType());
    Expr first = operands.isEmpty() ? null : operands.get(0);
    Expr last = operands.isEmpty() ? null : operands.get(operands.size() - 1);
    return switch (name) {
      case "CAST", "WRITTEN_CAST" -> cast(first, call);
      case "AND", "OR" -> Exprs.all(Form.valueOf(name), operands);
      case "NOT" -> Exprs.not(first);
      case "=", "<>", "!=", "<", "<=", ">", ">=" -> Exprs.compare(first, name, last);
      case "IS NULL" -> Exprs.isNull(first);
      case "IS NOT NULL" -> Exprs.not(Exprs.isNull(first));
      case "IS TRUE" -> Exprs.coalesce(first, Expr.FALSE);
      case "IS NOT FALSE" -> Exprs.coalesce(first, Expr.TRUE);
      case "IS FALSE" -> Exprs.not(Exprs.coalesce(first, Expr.TRUE));
      case "IS NOT TRUE" -> Exprs.not(Exprs.coalesce(first, Expr.FALSE));
      case "IS NOT DISTINCT FROM" -> Exprs.same(first, last);
      case "IS DISTINCT FROM" -> Exprs.not(Exprs.same(first, last));
      case "CASE" -> cases(operands, type);

      case "COALESCE" -> operands.stream().reduce(Exprs::coalesce).orElseThrow();
      case "GREATEST", "LEAST" ->
          operands.stream()
              .map(it -> it.type() == Type.VARCHAR ? Exprs.cast(it, type) : it)
              .reduce((a, b) -> extreme(name, a, b))
              .orElseThrow();
      case "CONCAT" ->
          IntStream.range(0, operands.size())
              .mapToObj(i -> concatenated(operands.get(i), call.getOperands().get(i)))
              .reduce((a, b) -> function("||", List.of(a, b)))
              .orElseThrow();
      case "||" -> function(name, Exprs.cast(operands, Type.VARCHAR));
      case "LIKE", "ILIKE" -> {
        Expr escape = operands.size() > 2 ? last : Exprs.of(mayEscape(last) ? "\\" : "");
        String pattern = "Texts.like($0, $1, %s)".formatted(name.equals("ILIKE"));
        yield function(
            "LIKE", List.of(first, Exprs.call(Type.PATTERN, pattern, operands.get(1), escape)));
      }
      case "REGEXP_LIKE", "REGEXP_EXTRACT" -> {
        List<Expr> all = new ArrayList<>(operands);
        all.set(1, Exprs.call(Type.PATTERN, "Pattern.compile($0)", operands.get(1)));
        yield function(name, all);
      }
      case "DATE_TRUNC" -> {
        checkUnit(first);
        yield function(name, operands);
      }
      case "NEAREST" ->
          type == Type.DOUBLE && !isQuotient(first) ? function("ROUND", operands) : first;
      case "REMAINDER" -> function("MOD", operands);
      case "/" -> function(type == Type.BIGINT ? name : "QUOTIENT", operands);
      case "+", "-" -> {
        checkWholeDays(call);
        yield function(name, operands);
      }
      case "SUBSTR" -> function("SUBSTRING", operands);
      default -> function(name, operands);
    };
  }

  private static Expr function(String name, List<Expr> operands) {
    String usage = operands.isEmpty() ? "" : " of " + operands.stream().map(Expr::type).toList();
    return Functions.find(name, operands).orElseThrow(() -> Refusal.ofFunction(name, usage));
  }

  /** Only a cast that the user wrote may lose anything, or fail on a row. */
  private static Expr cast(Expr given, RexCall call) {
    Type type = Type.of(call.getType());
    boolean isWritten = call.getOperator().equals(Dialect.WRITTEN_CAST);
    boolean keepsDigits =
        (isWritten && type == Type.DECIMAL)
            || (call.getOperands().get(0) instanceof RexCall inner
                && inner.getOperator().equals(Dialect.NEAREST));
    Expr value =
        keepsDigits && isQuotient(given)
            ? new Expr.Call(Type.DECIMAL, "Numbers.quotient($0, $1)", given.operands())
            : given;
    boolean parses =
        SqlTypeUtil.isCharacter(call.getOperands().get(0).getType()) && !(value instanceof Literal);
    if (value.type() == Type.DECIMAL && type == Type.VARCHAR) {
      Expr shown = padded(value, call.getOperands().get(0).getType());
      return Exprs.call(type, "$0.toPlainString()", shown);
    } else if (isWritten && type == Type.DECIMAL) {
      String size = call.getType().getPrecision() + ", " + call.getType().getScale();
      return Exprs.call(type, "Numbers.fit($0, " + size + ")", Exprs.cast(value, type));
    } else if (!isWritten && type != value.type() && (parses || type.widensTo(value.type()))) {
      throw Refusal.of("A %s in the place of a %s, without a CAST,".formatted(value.type(), type));
    }
    return value;
  }

  /** Returns whether this divides exact numbers, and only then becomes a double. */
  private static boolean isQuotient(Expr value) {
    return value instanceof Expr.Call call
        && call.type() == Type.DOUBLE
        && call.template().startsWith("Numbers.divide(");
  }

  /** Returns a decimal with the places that its type says, if that is known. */
  static Expr padded(Expr decimal, RelDataType type) {
    int scale = type.getScale() >= Dialect.ANY_SCALE ? 0 : Math.max(0, type.getScale());
    return Exprs.call(Type.DECIMAL, "Numbers.padded($0, " + scale + ")", decimal);
  }

  /** Calcite writes COALESCE as a CASE, in which nothing shows that it is never null. */
  private static Expr cases(List<Expr> operands, Type type) {
    Expr result = Exprs.cast(operands.get(operands.size() - 1), type);
    for (int i = operands.size() - 3; i >= 0; i -= 2) {
      Expr test = operands.get(i);
      Expr value = Exprs.cast(operands.get(i + 1), type);
      boolean isCoalesce = test.equals(Exprs.not(Exprs.isNull(withoutCasts(value))));
      result = isCoalesce ? Exprs.coalesce(value, result) : Exprs.when(test, value, result);
    }
    return result;
  }

  /** As in PostgreSQL, CONCAT leaves out a null, and makes t or f of a condition. */
  private static Expr concatenated(Expr value, RexNode written) {
    Expr text = Exprs.cast(value, Type.VARCHAR);
    if (SqlTypeUtil.isBoolean(RexUtil.removeCast(written).getType())) {
      text = Exprs.call(Type.VARCHAR, "$0.substring(0, 1)", text);
    }
    return Exprs.coalesce(text, Exprs.of(""));
  }

  /** Leaves out a null, as PostgreSQL does. */
  private static Expr extreme(String name, Expr a, Expr b) {
    Expr prefersB = Exprs.compare(b, name.equals("LEAST") ? "<" : ">", a);
    return Exprs.when(prefersB, b, Exprs.coalesce(a, b));
  }

  private static Expr withoutCasts(Expr value) {
    boolean isCast =
        value instanceof Expr.Call
            && value.operands().size() == 1
            && value.type() != value.operands().get(0).type();
    return isCast ? value.operands().get(0) : value;
  }

  /** Without an ESCAPE, a LIKE has the backslash, as in PostgreSQL. */
  private static boolean mayEscape(Expr pattern) {
    return !(pattern instanceof Literal fixed) || String.valueOf(fixed.java()).contains("\\\\");
  }

  private static void checkUnit(Expr unit) {
    String text = unit instanceof Literal fixed ? String.valueOf(fixed.java()) : "a column";
    if (!text.matches("(?i)\"(DAY|" + CallParser.FIELDS + ")\"")) {
      throw Refusal.ofFunction("DATE_TRUNC", " by " + text.replace("\"", ""));
    }
  }

  /** Calcite would make a date of the sum, and so drop the hours. */
  private static void checkWholeDays(RexCall call) {
    for (RexNode operand : call.getOperands()) {
      if (Type.of(call.getType()) == Type.DATE
          && Type.of(operand.getType()) == Type.INTERVAL
          && operand.getType().getSqlTypeName() != SqlTypeName.INTERVAL_DAY) {
        throw Refusal.of(
            "Adding less than days to a DATE, without a cast to TIMESTAMP,", "INTERVAL");
      }
    }
  }
}
