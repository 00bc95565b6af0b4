package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Aggregate;
import dev.deltaforge.sql.Plan.Filter;
import dev.deltaforge.sql.Plan.Join;
import dev.deltaforge.sql.Plan.Kind;
import dev.deltaforge.sql.Plan.Union;
import dev.deltaforge.sql.Plan.Window;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets a subquery's tables have rows only while an outer row passes the guards of a CASE. That is
 * one semi join for each table, so the subquery's own joins keep their keys.
 */
final class Gate {
  /** Has one row if the gate is open, and else none. */
  private final Plan open;

  private final Map<Plan, Plan> gated = new IdentityHashMap<>();
  private boolean mayFail;

  private Gate(Plan open) {
    this.open = open;
  }

  /** Returns the subquery itself if neither it nor the values need a gate. */
  static Plan before(Plan subquery, List<Expr> values, Plan outer, List<Expr> guards) {
    if (guards.isEmpty()) {
      return subquery;
    }
    Plan needing = Filters.above(outer, List.of(Exprs.all(Expr.Form.AND, guards)));
    var gate = new Gate(new Aggregate(needing, Map.of(Column.gate(), Expr.TRUE), Map.of()));
    Plan behind = gate.behind(subquery);
    return gate.mayFail || values.stream().anyMatch(Exprs::isPartial) ? behind : subquery;
  }

  /** Returns whether a join is a gate, before which no condition may be tested. */
  static boolean is(Join join) {
    return join.right().made().stream().anyMatch(it -> it.isGate);
  }

  private Plan behind(Plan plan) {
    if (!gated.containsKey(plan)) {
      mayFail |= plan.expressions().stream().anyMatch(Exprs::isPartial);
      gated.put(plan, copyOf(plan));
    }
    return gated.get(plan);
  }

  private Plan copyOf(Plan plan) {
    if (plan instanceof Join join) {
      return join.of(behind(join.left()), behind(join.right()));
    } else if (plan instanceof Union union) {
      return new Union(
          union.made(), union.branches().stream().map(it -> it.on(behind(it.plan()))).toList());
    } else if (plan instanceof Filter filter) {
      return new Filter(behind(filter.input()), filter.expressions());
    } else if (plan instanceof Aggregate group) {
      return new Aggregate(behind(group.input()), group.keys(), group.measures());
    } else if (plan instanceof Window it) {
      return new Window(
          behind(it.input()), it.partition(), it.order(), it.function(), it.rank(), it.limit());
    }
    return new Join(Kind.SEMI, plan, open, List.of());
  }
}
