package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Call;
import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Expr.Form;
import dev.deltaforge.sql.Expr.Literal;
import dev.deltaforge.sql.Expr.Special;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes expressions as Java, given that of the columns. It finds out itself what can be null. */
record Expressions(Source source, Map<Column, Code> columns) {
  private static final Pattern OPERAND = Pattern.compile("\\$(\\d)");

  private static String fill(String template, List<String> operands) {
    return OPERAND
        .matcher(template)
        .replaceAll(it -> Matcher.quoteReplacement(operands.get(Integer.parseInt(it.group(1)))));
  }

  List<Code> values(Collection<? extends Expr> all) {
    return all.stream().map(this::value).toList();
  }

  Code value(Expr expr) {
    if (expr instanceof Literal fixed) {
      return fixed.java() == null ? Code.nullOf(expr.type()) : Code.of(fixed.java(), expr.type());
    } else if (expr instanceof Call call) {
      return isConstant(call) ? source.constant(call(call)) : call(call);
    } else if (expr instanceof Special special) {
      return special(special);
    }
    return Objects.requireNonNull(columns.get(expr), "a column is used where it is not known");
  }

  /** Returns a {@code boolean} that says whether a condition is true. */
  String holds(Expr condition) {
    if (condition instanceof Special logic
        && (logic.form() == Form.AND || logic.form() == Form.OR)) {
      return logic.operands().stream()
          .map(this::holds)
          .collect(Collectors.joining(logic.form() == Form.AND ? " && " : " || ", "(", ")"));
    }
    Code value = value(condition);
    return value.nullable() ? "Boolean.TRUE.equals(" + value.java() + ")" : value.java();
  }

  /** A division is left where it is, since a CASE may guard it. */
  private static boolean isConstant(Expr expr) {
    return expr instanceof Call call
        ? !call.template().contains("Numbers.divi")
            && call.operands().stream().allMatch(Expressions::isConstant)
        : expr instanceof Literal;
  }

  private Code call(Call call) {
    List<String> tests = new ArrayList<>();
    List<String> operands = new ArrayList<>();
    for (Code operand : values(call.operands())) {
      operands.add(operand.nullable() ? bind(operand, tests) : operand.java());
    }
    return choice(
        tests, Code.of(fill(call.template(), operands), call.type()), Code.nullOf(call.type()));
  }

  private Code special(Special special) {
    List<Expr> operands = special.operands();
    if (special.form() == Form.CASE) {
      return choice(
          List.of(holds(operands.get(0))), value(operands.get(1)), value(operands.get(2)));
    }
    List<Code> values = values(operands);
    Code first = values.get(0);
    return switch (special.form()) {
      case AND, OR -> logic(special.form() == Form.OR, values);
      case IS_NULL -> Code.of(first.nullable() ? first.java() + " == null" : "false", Type.BOOLEAN);
      case SAME -> Code.of("Values.same(%s, %s)".formatted(first, values.get(1)), Type.BOOLEAN);
      default -> {
        List<String> tests = new ArrayList<>();
        String present = first.nullable() ? bind(first, tests) : first.java();
        yield choice(tests, new Code(present, first.type(), false), values.get(1));
      }
    };
  }

  /** Halves the terms, so that a long IN list nests little. */
  private static Code logic(boolean isOr, List<Code> terms) {
    if (terms.size() == 1) {
      return terms.get(0);
    }
    Code a = logic(isOr, terms.subList(0, terms.size() / 2));
    Code b = logic(isOr, terms.subList(terms.size() / 2, terms.size()));
    return a.nullable() || b.nullable()
        ? new Code("Values.logic(%s, %s, () -> %s)".formatted(isOr, a, b), Type.BOOLEAN, true)
        : Code.of(a.java() + (isOr ? " || " : " && ") + b.java(), Type.BOOLEAN);
  }

  /** Adds a test that a value is not null, and returns the variable that then holds it. */
  private String bind(Code value, List<String> tests) {
    String variable = source.fresh("x");
    tests.add("(Object) %s instanceof %s %s".formatted(value, value.type().java(), variable));
    return variable;
  }

  private static Code choice(List<String> tests, Code then, Code otherwise) {
    String java = "(%s ? %s : %s)".formatted(String.join(" && ", tests), then, otherwise);
    return tests.isEmpty()
        ? then
        : new Code(java, then.type(), then.nullable() || otherwise.nullable());
  }
}
