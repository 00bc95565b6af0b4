package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Call;
import dev.deltaforge.sql.Expr.Form;
import dev.deltaforge.sql.Expr.Literal;
import dev.deltaforge.sql.Expr.Special;
import dev.deltaforge.sql.runtime.Numbers;
import dev.deltaforge.sql.runtime.Times;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.text.StringEscapeUtils;

/** Makes the expressions that the planner itself needs, and converts their operands. */
final class Exprs {
  private static final String EQUAL = "Values.equal($0, $1)";
  private static final String NOT = "!$0";

  /** The functions that are undefined for ordinary values, and not only for huge ones. */
  private static final Pattern PARTIAL =
      Pattern.compile(
          "Numbers\\.(defined|fit)|\\.parse|Pattern\\.compile|Texts\\.like|Values\\.isSingle");

  /** Those for which only their last operand decides that. */
  private static final Pattern PARTIAL_IN_LAST =
      Pattern.compile(
          "Numbers\\.(divide|divisor|remainder|quotient)|Texts\\.(substring|extract)\\(.*\\$2");

  private Exprs() {}

  static Expr nullOf(Type type) {
    return new Literal(type, null);
  }

  static Expr of(long number) {
    return new Literal(Type.BIGINT, number + "L");
  }

  /** Returns a text, in Java that has only ASCII. */
  static Literal of(String text) {
    return new Literal(Type.VARCHAR, '"' + StringEscapeUtils.escapeJava(text) + '"');
  }

  static Expr call(Type type, String template, Expr... operands) {
    return new Call(type, template, List.of(operands));
  }

  static Expr not(Expr condition) {
    return call(Type.BOOLEAN, NOT, cast(condition, Type.BOOLEAN));
  }

  static Expr isNull(Expr value) {
    return new Special(Type.BOOLEAN, Form.IS_NULL, List.of(value));
  }

  static Expr all(Form form, List<Expr> terms) {
    if (terms.size() < 2) {
      return terms.isEmpty() ? (form == Form.AND ? Expr.TRUE : Expr.FALSE) : terms.get(0);
    }
    return new Special(Type.BOOLEAN, form, cast(terms, Type.BOOLEAN));
  }

  static Expr when(Expr condition, Expr then, Expr otherwise) {
    List<Expr> values = alike(then, otherwise);
    Expr test = cast(condition, Type.BOOLEAN);
    return new Special(values.get(0).type(), Form.CASE, Relation.concat(List.of(test), values));
  }

  static Expr coalesce(Expr first, Expr second) {
    List<Expr> values = alike(first, second);
    return new Special(values.get(0).type(), Form.COALESCE, values);
  }

  static Expr same(Expr a, Expr b) {
    return new Special(Type.BOOLEAN, Form.SAME, alike(a, b));
  }

  /** Takes one of SQL's six operators. */
  static Expr compare(Expr a, String operator, Expr b) {
    if (isNullLiteral(a) || isNullLiteral(b)) {
      return nullOf(Type.BOOLEAN);
    }
    return switch (operator) {
      case "=" -> new Call(Type.BOOLEAN, EQUAL, alike(a, b));
      case "<>", "!=" -> not(compare(a, "=", b));
      default -> new Call(Type.BOOLEAN, "Values.compare($0, $1) " + operator + " 0", alike(a, b));
    };
  }

  static boolean isEquality(Expr condition) {
    return condition instanceof Call call
        ? call.template().equals(EQUAL)
        : condition instanceof Special special && special.form() == Form.SAME;
  }

  /** Returns the same kind of equality, of other values. */
  static Expr equalityLike(Expr equality, Expr a, Expr b) {
    return equality instanceof Call ? compare(a, "=", b) : same(a, b);
  }

  /** Returns the left values of equalities for 0, and the right ones for 1. */
  static List<Expr> sides(List<Expr> equalities, int side) {
    return equalities.stream().map(it -> it.operands().get(side)).toList();
  }

  static boolean isNullLiteral(Expr value) {
    return value instanceof Literal literal && literal.java() == null;
  }

  static List<Expr> cast(List<Expr> values, Type type) {
    return values.stream().map(it -> cast(it, type)).toList();
  }

  static Expr cast(Expr value, Type type) {
    if (value.type() == type) {
      return value;
    } else if (isNullLiteral(value)) {
      return nullOf(type);
    }
    if (value instanceof Literal text && value.type() == Type.VARCHAR) {
      checkText(
          StringEscapeUtils.unescapeJava(text.java().substring(1, text.java().length() - 1)), type);
    }
    String cast = "A cast from " + value.type() + " to " + type;
    return Functions.find("AS_" + type, List.of(value)).orElseThrow(() -> Refusal.of(cast, "CAST"));
  }

  /** Refuses a constant that the job could not read as this type. */
  static void checkText(String text, Type type) {
    try {
      var unused =
          switch (type) {
            case BIGINT -> Long.parseLong(text.strip());
            case DECIMAL, DOUBLE -> Numbers.parse(text);
            case DATE -> LocalDate.parse(text.strip());
            case TIMESTAMP -> Times.parse(text);
            default -> text;
          };
    } catch (NumberFormatException | DateTimeException e) {
      throw Refusal.near("'" + text + "'", "'%s' is no %s".formatted(text, type));
    }
  }

  /** Returns the terms of a condition, with those taken out that all branches of an OR have. */
  static List<Expr> conjuncts(Expr condition) {
    List<Expr> all = new ArrayList<>();
    for (Expr term : cast(condition, Type.BOOLEAN).terms(Form.AND)) {
      List<List<Expr>> branches =
          term.terms(Form.OR).stream().map(it -> it.terms(Form.AND)).toList();
      List<Expr> common = new ArrayList<>(branches.get(0));
      branches.forEach(common::retainAll);
      // A term that can fail stays behind the terms that may guard it.
      common.removeIf(it -> branches.size() > 1 && mayFail(it));
      all.addAll(common);
      List<Expr> rest =
          branches.stream()
              .map(it -> all(Form.AND, it.stream().filter(x -> !common.contains(x)).toList()))
              .toList();
      all.add(rest.contains(Expr.TRUE) ? Expr.TRUE : all(Form.OR, rest));
    }
    all.removeIf(Expr.TRUE::equals);
    return all;
  }

  /** Returns false if it only compares values. */
  static boolean mayFail(Expr value) {
    boolean isSafe =
        !(value instanceof Call call)
            || call.template().equals(NOT)
            || (call.template().startsWith("Values.") && !PARTIAL.matcher(call.template()).find());
    return !value.columns().isEmpty()
        && (!isSafe || value.operands().stream().anyMatch(Exprs::mayFail));
  }

  /** Returns whether it can fail on a row otherwise than by an overflow. */
  static boolean isPartial(Expr value) {
    return (value instanceof Call call
            && (PARTIAL_IN_LAST.matcher(call.template()).find()
                ? !isPositive(call.operands().get(call.operands().size() - 1))
                : !value.columns().isEmpty() && PARTIAL.matcher(call.template()).find()))
        || value.operands().stream().anyMatch(Exprs::isPartial);
  }

  /** Knows only of constants, and of their casts and products. */
  private static boolean isPositive(Expr value) {
    if (value instanceof Literal number) {
      return number.java() != null && number.java().matches("[^-]*[1-9].*");
    }
    return value instanceof Call call
        && (call.template().contains("multiply")
            || (call.operands().size() == 1 && !call.template().matches(".*(negate|-).*")))
        && call.operands().stream().allMatch(Exprs::isPositive);
  }

  /** A text takes the type of what it meets, as in {@code day > '2027-01-31'}. */
  private static List<Expr> alike(Expr a, Expr b) {
    boolean takesB =
        isNullLiteral(a)
            || (!isNullLiteral(b) && (a.type().widensTo(b.type()) || a.type() == Type.VARCHAR));
    return cast(List.of(a, b), takesB ? b.type() : a.type());
  }
}
