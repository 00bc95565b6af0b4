package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Form;
import dev.deltaforge.sql.Plan.Fold;
import dev.deltaforge.sql.Plan.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelFieldCollation.NullDirection;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;

/** Reads the expressions of one clause. Each subquery or window in them adds steps to its rows. */
final class Scope {
  private final Planner planner;
  private final List<Expr> values;
  private final Map<Guarded, Expr> attached = new HashMap<>();
  private final List<Expr> ties = new ArrayList<>();
  private Plan plan;

  /** What holds wherever the CASEs around the present expression need its value. */
  private List<Expr> guards = List.of();

  private record Guarded(RexNode node, List<Expr> guards) {}

  Scope(Planner planner, Relation input) {
    this.planner = planner;
    values = input.values();
    plan = input.plan();
  }

  Scope guardedBy(List<Expr> conditions) {
    guards = conditions;
    return this;
  }

  Relation project(Project project) {
    var used = RelOptUtil.InputFinder.bits(project.getProjects(), null);
    for (int i = 0; i < values.size(); i++) {
      if (used.get(i) || !project.getVariablesSet().isEmpty()) {
        ties.add(values.get(i));
      }
    }
    List<Expr> results = project.getProjects().stream().map(this::value).toList();
    return new Relation(plan, results);
  }

  /** Applies plain conditions, then semi joins, and last other subqueries and outer columns. */
  Plan filter(RexNode condition) {
    List<RexNode> terms = RexUtil.flattenAnd(List.of(condition));
    List<Expr> plain = new ArrayList<>();
    terms.stream()
        .filter(it -> RexUtil.SubQueryFinder.find(it) == null)
        .forEach(it -> plain.addAll(Exprs.conjuncts(value(it))));
    plan = Filters.apply(plan, Filters.take(plain, plan.columns()));
    List<RexNode> others = new ArrayList<>();
    for (RexNode term : terms) {
      boolean isNegated = term.isA(SqlKind.NOT);
      RexNode test = isNegated ? ((RexCall) term).getOperands().get(0) : term;
      if (test instanceof RexSubQuery query && !query.isA(SqlKind.SCALAR_QUERY)) {
        List<Plan> witnesses = witnessesOf(query);
        for (Plan rows : isNegated ? witnesses : witnesses.subList(0, 1)) {
          plan = Planner.correlate(isNegated ? Kind.ANTI : Kind.SEMI, plan, rows);
        }
      } else if (RexUtil.SubQueryFinder.find(term) != null) {
        others.add(term);
      }
    }
    others.forEach(it -> plain.addAll(Exprs.conjuncts(value(it))));
    return Filters.apply(plan, plain);
  }

  Expr value(RexNode node) {
    if (node instanceof RexInputRef column) {
      return values.get(column.getIndex());
    } else if (node instanceof RexLiteral literal) {
      return Scalars.literal(literal);
    } else if (node instanceof RexFieldAccess field
        && field.getReferenceExpr() instanceof RexCorrelVariable variable) {
      return planner.outerValue(variable, field.getField());
    } else if (node instanceof RexSubQuery || node instanceof RexOver) {
      return attach(node);
    } else if (node.isA(SqlKind.CASE)) {
      return Scalars.call((RexCall) node, branches(((RexCall) node).getOperands()));
    } else if (node instanceof RexCall call) {
      return Scalars.call(call, call.getOperands().stream().map(this::value).toList());
    }
    throw Refusal.of("The expression " + node);
  }

  /** Reads the tests and results of a CASE, each under the guard of the tests before it. */
  private List<Expr> branches(List<RexNode> operands) {
    List<Expr> around = guards;
    List<Expr> all = new ArrayList<>();
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      List<Expr> before = guards;
      Expr test = value(operands.get(i));
      guards = Relation.concat(before, List.of(test));
      all.addAll(List.of(test, value(operands.get(i + 1))));
      guards = Relation.concat(before, List.of(Exprs.not(Exprs.coalesce(test, Expr.FALSE))));
    }
    all.add(value(operands.get(operands.size() - 1)));
    guards = around;
    return all;
  }

  /**
   * Adds the steps of a subquery or window, unless they are there under the same or fewer guards.
   */
  private Expr attach(RexNode node) {
    for (int i = 0; i <= guards.size(); i++) {
      Expr known = attached.get(new Guarded(node, guards.subList(0, i)));
      if (known != null) {
        return known;
      }
    }
    List<Expr> around = guards;
    guards = node instanceof RexOver ? List.of() : around;
    Expr value = node instanceof RexOver over ? rank(over) : subquery((RexSubQuery) node);
    attached.put(new Guarded(node, guards), value);
    guards = around;
    return value;
  }

  /** Rows that a ROW_NUMBER leaves tied are ordered by all that later steps can see of them. */
  private Expr rank(RexOver over) {
    String function = over.getAggOperator().getName();
    List<Expr> partition = over.getWindow().partitionKeys.stream().map(this::value).toList();
    List<Plan.Order> order = new ArrayList<>();
    for (var by : over.getWindow().orderKeys) {
      boolean nullsFirst = by.getNullDirection() == NullDirection.FIRST;
      order.add(new Plan.Order(value(by.left), by.getDirection().isDescending(), nullsFirst));
    }
    List<Expr> last = function.equals("ROW_NUMBER") ? ties : List.of();
    Relation rows =
        new Relation(plan, values).ranked(function, partition, order, last, Long.MAX_VALUE);
    plan = rows.plan();
    ties.add(rows.last());
    return rows.last();
  }

  private Expr subquery(RexSubQuery query) {
    if (query.isA(SqlKind.SCALAR_QUERY)) {
      Relation total = planner.attachTotal(query.rel, plan, guards);
      if (total != null) {
        plan = total.plan();
        return total.values().get(0);
      }
      Relation rows = planner.relation(query.rel);
      var aggregates = new Aggregates();
      Expr count = aggregates.add(Fold.COUNT, Expr.TRUE, false);
      Expr least = aggregates.add(Fold.MIN, rows.values().get(0), false);
      plan = aggregates.attach(plan, rows.plan(), guards);
      return Exprs.when(
          Exprs.call(Type.BOOLEAN, "Values.isSingle($0)", count),
          least,
          Exprs.nullOf(least.type()));
    }
    List<Expr> found = new ArrayList<>();
    for (Plan rows : witnessesOf(query)) {
      var aggregates = new Aggregates();
      found.add(Exprs.not(Exprs.isNull(aggregates.add(Fold.ANY_ROW, Expr.TRUE, false))));
      plan = aggregates.attach(plan, rows, guards);
    }
    Expr isTrue = found.remove(0);
    Expr unlessTrue = Exprs.when(Exprs.all(Form.OR, found), Exprs.nullOf(Type.BOOLEAN), Expr.FALSE);
    return found.isEmpty() ? isTrue : Exprs.when(isTrue, Expr.TRUE, unlessTrue);
  }

  /** Returns the rows that make an EXISTS, IN or SOME true, and then those that make it unknown. */
  private List<Plan> witnessesOf(RexSubQuery query) {
    if (query.isA(SqlKind.EXISTS)) {
      boolean isCapped =
          query.rel instanceof Sort sort
              && sort.offset == null
              && Planner.countIn(sort.fetch, 1) > 0;
      return List.of(planner.relation(isCapped ? query.rel.getInput(0) : query.rel).plan());
    } else if (!query.isA(SqlKind.IN) && !query.isA(SqlKind.SOME)) {
      throw Refusal.of(query.getOperator().getName());
    }
    String operator =
        query.getOperator() instanceof SqlQuantifyOperator some ? some.comparisonKind.sql : "=";
    List<Expr> own = query.getOperands().stream().map(this::value).toList();
    Relation rows = planner.relation(query.rel);
    List<Expr> tests = new ArrayList<>();
    own.forEach(it -> tests.add(Exprs.compare(it, operator, rows.values().get(tests.size()))));
    List<Plan> witnesses = new ArrayList<>(List.of(Filters.apply(rows.plan(), tests)));
    List<Expr> unknown = new ArrayList<>();
    for (int i = 0; i < own.size(); i++) {
      if (query.getOperands().get(i).getType().isNullable()) {
        unknown.add(Exprs.isNull(own.get(i)));
      }
      if (query.rel.getRowType().getFieldList().get(i).getType().isNullable()) {
        unknown.add(Exprs.isNull(rows.values().get(i)));
      }
    }
    if (own.size() > 1 && !unknown.isEmpty()) {
      unknown = List.of(Exprs.isNull(Exprs.all(Form.AND, tests)));
    }
    unknown.forEach(it -> witnesses.add(Filters.apply(rows.plan(), List.of(it))));
    return witnesses;
  }
}
