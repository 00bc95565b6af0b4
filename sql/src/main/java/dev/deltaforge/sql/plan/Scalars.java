package dev.deltaforge.sql.plan;

import dev.deltaforge.sql.plan.Expr.Form;
import dev.deltaforge.sql.plan.Expr.Literal;
import dev.deltaforge.sql.runtime.Times;
import dev.deltaforge.sql.syntax.Dialect;
import dev.deltaforge.sql.syntax.Refusal;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.type.SqlTypeName;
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
    Expr first = operands.isEmpty() ? null : operands.get(0);
    Expr last = operands.isEmpty() ? null : operands.get(operands.size() - 1);
    if (call.getOperator().equals(Dialect.WRITTEN_CAST)) {
      return writtenCast(first, call.getOperands().get(0).getType(), call.getType());
    }
    return switch (name) {
      case "CAST" -> addedCast(first, call.getOperands().get(0).getType(), call.getType());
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
      case "CASE" -> cases(operands, Type.of(call.getType()));
      case "COALESCE" -> operands.stream().reduce(Exprs::coalesce).orElseThrow();
      case "GREATEST", "LEAST" -> extreme(name, Exprs.cast(operands, Type.of(call.getType())));
      case "CONCAT" ->
          Exprs.cast(operands, Type.VARCHAR).stream()
              .map(it -> Exprs.coalesce(it, Exprs.of("")))
              .reduce((a, b) -> function("||", List.of(a, b)))
              .orElseThrow();
      case "||" -> function(name, Exprs.cast(operands, Type.VARCHAR));
      case "LIKE", "ILIKE" -> {
        Expr escape = operands.size() > 2 ? last : Exprs.of("");
        String pattern = "Texts.like($0, $1, %s)".formatted(name.equals("ILIKE"));
        yield function(
            "LIKE", List.of(first, Exprs.call(Type.PATTERN, pattern, operands.get(1), escape)));
      }
      case "REGEXP_LIKE", "REGEXP_EXTRACT" -> {
        List<Expr> all = new ArrayList<>(operands);
        all.set(1, Exprs.call(Type.PATTERN, "Pattern.compile($0)", operands.get(1)));
        yield function(name, all);
      }
      case "EXTRACT", "DATE_TRUNC", "TIMESTAMPDIFF" -> {
        checkUnit(name, first);
        yield function(name, operands);
      }
      case "+", "-" -> {
        checkWholeDays(call);
        yield function(name, operands);
      }
      case "SUBSTR" -> function("SUBSTRING", operands);
      case "CURRENT_DATE",
          "CURRENT_TIME",
          "CURRENT_TIMESTAMP",
          "LOCALTIME",
          "LOCALTIMESTAMP",
          "RAND",
          "RAND_INTEGER",
          "RANDOM",
          "NOW" ->
          throw Refusal.ofChance(name, name);
      default -> function(name, operands);
    };
  }

  private static Expr function(String name, List<Expr> operands) {
    return Functions.find(name, operands)
        .orElseThrow(
            () ->
                Refusal.ofFunction(
                    name,
                    operands.isEmpty() ? "" : " of " + operands.stream().map(Expr::type).toList()));
  }

  /** A cast that Calcite has added may lose nothing. */
  private static Expr addedCast(Expr value, RelDataType from, RelDataType to) {
    Type type = Type.of(to);
    if (type != value.type() && type.widensTo(value.type()) && !Exprs.isNullLiteral(value)) {
      throw Refusal.of("A %s in the place of a %s, without a CAST,".formatted(value.type(), type));
    }
    return type == Type.VARCHAR ? writtenCast(value, from, to) : value;
  }

  /** Only a cast that the user wrote rounds a decimal. */
  private static Expr writtenCast(Expr value, RelDataType from, RelDataType to) {
    if (value.type() == Type.DECIMAL && Type.of(to) == Type.VARCHAR) {
      return Exprs.call(
          Type.VARCHAR,
          "Numbers.padded($0, $1).toPlainString()",
          value,
          Exprs.of(Dialect.shownScale(from)));
    }
    Expr cast = Exprs.cast(value, Type.of(to));
    return cast.type() == Type.DECIMAL
        ? Exprs.call(
            Type.DECIMAL,
            "Numbers.fit($0, $1, $2)",
            cast,
            Exprs.of(to.getPrecision()),
            Exprs.of(to.getScale()))
        : cast;
  }

  /** Calcite writes COALESCE as a CASE, in which nothing shows that it is never null. */
  private static Expr cases(List<Expr> operands, Type type) {
    Expr result = Exprs.cast(operands.get(operands.size() - 1), type);
    for (int i = operands.size() - 3; i >= 0; i -= 2) {
      Expr value = operands.get(i + 1);
      boolean isCoalesce =
          operands.get(i).equals(Exprs.not(Exprs.isNull(value)))
              || (value instanceof Expr.Call cast
                  && cast.operands().size() == 1
                  && operands.get(i).equals(Exprs.not(Exprs.isNull(cast.operands().get(0)))));
      result =
          isCoalesce
              ? Exprs.coalesce(Exprs.cast(value, type), result)
              : Exprs.when(operands.get(i), Exprs.cast(value, type), result);
    }
    return result;
  }

  /** Leaves out nulls, as PostgreSQL does. */
  private static Expr extreme(String name, List<Expr> values) {
    return new Expr.Special(values.get(0).type(), Form.valueOf(name), values);
  }

  private static void checkUnit(String function, Expr unit) {
    String text =
        unit instanceof Literal literal && literal.java() != null ? literal.java() : "a column";
    text = text.replace("\"", "");
    try {
      var unused =
          switch (function) {
            case "EXTRACT" -> Times.extract(text, Instant.EPOCH);
            case "DATE_TRUNC" -> Times.truncate(text, Instant.EPOCH);
            default -> Times.between(text, Instant.EPOCH, Instant.EPOCH);
          };
    } catch (IllegalArgumentException e) {
      throw Refusal.ofFunction(function, " by " + text);
    }
  }

  /** Calcite would make a date of the sum, and so drop the hours. */
  private static void checkWholeDays(RexCall call) {
    for (RexNode operand : call.getOperands()) {
      if (Type.of(call.getType()) == Type.DATE
          && Type.of(operand.getType()) == Type.INTERVAL
          && operand.getType().getSqlTypeName() != SqlTypeName.INTERVAL_DAY) {
        throw Refusal.of("Adding less than days to a DATE", "INTERVAL");
      }
    }
  }
}
