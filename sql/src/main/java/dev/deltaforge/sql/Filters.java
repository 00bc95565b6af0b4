package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Filter;
import dev.deltaforge.sql.Plan.Join;
import dev.deltaforge.sql.Plan.Kind;
import dev.deltaforge.sql.Plan.Union;
import dev.deltaforge.sql.Plan.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies each condition as early as it can, and orders inner joins. It uses no statistics, so the
 * same text always saves the same state. A condition on an outer query's columns stays on top.
 */
final class Filters {
  private Filters() {}

  static Plan apply(Plan plan, List<Expr> conditions) {
    if (conditions.isEmpty()) {
      return plan;
    } else if (plan instanceof Filter filter) {
      return apply(filter.input(), Relation.concat(filter.expressions(), conditions));
    }
    List<Expr> rest = new ArrayList<>(new LinkedHashSet<>(conditions));
    Plan below = plan;
    if (plan instanceof Join join) {
      if (join.kind() == Kind.INNER) {
        return join(List.of(join.left(), join.right()), Relation.concat(join.expressions(), rest));
      }
      List<Expr> ofLeft = Gate.is(join) ? List.of() : take(rest, join.left().columns());
      below = ofLeft.isEmpty() ? join : join.of(apply(join.left(), ofLeft), join.right());
    } else if (plan instanceof Union union) {
      below = into(union, take(rest, union.columns()));
    } else if (plan instanceof Window window) {
      below = limited(window, rest);
    }
    return above(below, rest);
  }

  /**
   * Joins in the written order, but takes an input only once an equality ties it to those before.
   */
  static Plan join(List<Plan> parts, List<Expr> conditions) {
    List<Plan> inputs = new ArrayList<>();
    Set<Expr> all = new LinkedHashSet<>();
    parts.forEach(it -> flatten(it, inputs, all));
    all.addAll(conditions);
    List<Expr> rest = new ArrayList<>(all);
    Plan joined = null;
    while (!inputs.isEmpty()) {
      Set<Column> left = joined == null ? Set.of() : joined.columns();
      int next = 0;
      for (int i = inputs.size() - 1; i >= 0; i--) {
        next = takeKeys(new ArrayList<>(rest), left, inputs.get(i).columns()).isEmpty() ? next : i;
      }
      Plan input = inputs.remove(next);
      Plan right = apply(input, take(rest, input.columns()));
      joined =
          joined == null
              ? right
              : new Join(Kind.INNER, joined, right, takeKeys(rest, left, right.columns()));
      joined = above(joined, take(rest, joined.columns()));
    }
    return above(joined == null ? Plan.Scan.ONE_ROW : joined, rest);
  }

  /** Joins two sides. A semi join is a filter, so it goes to the input that has its keys. */
  static Plan match(Kind kind, Plan left, Plan right, List<Expr> keys) {
    Set<Column> used = Expr.columnsOf(Exprs.sides(keys, 0));
    if (kind == Kind.SEMI
        && left instanceof Join join
        && join.kind() == Kind.INNER
        && keys.stream().allMatch(it -> it instanceof Expr.Call && !Exprs.mayFail(it))) {
      if (join.left().columns().containsAll(used)) {
        return join.of(match(kind, join.left(), right, keys), join.right());
      } else if (join.right().columns().containsAll(used)) {
        return join.of(join.left(), match(kind, join.right(), right, keys));
      }
    }
    return new Join(kind, left, right, keys);
  }

  /** Removes the equalities between two sides, and returns them with the left value first. */
  static List<Expr> takeKeys(List<Expr> conditions, Set<Column> left, Set<Column> right) {
    List<Expr> keys = new ArrayList<>();
    for (Expr condition : List.copyOf(conditions)) {
      for (int side = 0; side < 2 && Exprs.isEquality(condition); side++) {
        Expr a = condition.operands().get(side);
        Expr b = condition.operands().get(1 - side);
        if (isOf(left, a) && isOf(right, b) && conditions.remove(condition)) {
          keys.add(Exprs.equalityLike(condition, a, b));
        }
      }
    }
    return keys;
  }

  /** Removes and returns the conditions that need only these columns. */
  static List<Expr> take(List<Expr> conditions, Set<Column> columns) {
    var taken = conditions.stream().filter(it -> columns.containsAll(it.columns())).toList();
    conditions.removeAll(taken);
    return taken;
  }

  static Plan above(Plan plan, List<Expr> conditions) {
    if (conditions.isEmpty()) {
      return plan;
    }
    return plan instanceof Filter filter
        ? new Filter(filter.input(), Relation.concat(filter.expressions(), conditions))
        : new Filter(plan, List.copyOf(conditions));
  }

  private static boolean isOf(Set<Column> columns, Expr value) {
    return !value.columns().isEmpty() && columns.containsAll(value.columns());
  }

  private static void flatten(Plan plan, List<Plan> inputs, Set<Expr> conditions) {
    if (plan instanceof Filter || (plan instanceof Join join && join.kind() == Kind.INNER)) {
      plan.inputs().forEach(it -> flatten(it, inputs, conditions));
      conditions.addAll(plan.expressions());
    } else if (plan != Plan.Scan.ONE_ROW) {
      inputs.add(plan);
    }
  }

  private static Plan into(Union union, List<Expr> conditions) {
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : union.branches()) {
      Map<Column, Expr> values = new HashMap<>();
      union.made().forEach(it -> values.put(it, branch.values().get(values.size())));
      branches.add(branch.on(apply(branch.plan(), Expr.with(conditions, values))));
    }
    return conditions.isEmpty() ? union : new Union(union.made(), branches);
  }

  /** Notes a bound on the rank. With one on ROW_NUMBER, a change need not read its partition. */
  private static Plan limited(Window step, List<Expr> conditions) {
    for (Expr condition : conditions) {
      if (condition.operands().size() == 2
          && condition.operands().get(1) instanceof Expr.Literal bound
          && String.valueOf(bound.java()).matches("\\d+L")
          && Stream.of("<", "<=", "=")
              .anyMatch(it -> condition.equals(Exprs.compare(step.rank(), it, bound)))) {
        long limit = Math.min(step.limit(), Long.parseLong(bound.java().replace("L", "")));
        return new Window(
            step.input(), step.partition(), step.order(), step.function(), step.rank(), limit);
      }
    }
    return step;
  }
}
