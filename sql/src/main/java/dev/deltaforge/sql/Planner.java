package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Kind;
import dev.deltaforge.sql.Plan.Order;
import dev.deltaforge.sql.Plan.Scan;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;

/** Turns Calcite's unoptimized tree for one query into steps that the public API has. */
final class Planner {
  private final Map<CorrelationId, OuterRow> outerRows = new HashMap<>();

  /** The filters whose conditions are being read, the innermost first. */
  private final Deque<OuterRow> openFilters = new ArrayDeque<>();

  /** The step that has a subquery, and the values of the row that it runs that for. */
  private record OuterRow(RelNode step, List<Expr> values) {
    int placeOf(String column) {
      return Planner.placeOf(column, step instanceof Join ? step : step.getInput(0));
    }
  }

  /** Returns a query's plan, or throws a {@link Refusal}. */
  Relation relation(RelNode node) {
    // A step may be planned twice, and its first row must not be seen then.
    node.getVariablesSet().forEach(outerRows::remove);
    var types = RelOptUtil.getFieldTypeList(node.getRowType()).stream().map(Type::of).toList();
    if (node instanceof TableScan scan) {
      String name = scan.getTable().getQualifiedName().get(0);
      List<Column> columns = types.stream().map(Column::new).toList();
      return new Relation(new Scan(name, columns, List.of(), List.of()), List.copyOf(columns));
    } else if (node instanceof Values values && values.getTuples().isEmpty()) {
      // Calcite has found that a HAVING is never true.
      Plan none = Filters.above(Scan.ONE_ROW, List.of(Expr.FALSE));
      return Relation.union(
          List.of(new Relation(none, types.stream().map(Exprs::nullOf).toList())));
    } else if (node instanceof Values values) {
      return Relation.union(
          values.getTuples().stream()
              .map(row -> new Relation(Scan.ONE_ROW, row.stream().map(Scalars::literal).toList()))
              .map(row -> cast(row, types))
              .toList());
    } else if (node instanceof Filter filter) {
      Relation input = relation(filter.getInput());
      openFilters.push(new OuterRow(filter, input.values()));
      Plan passed = scope(filter, input).filter(filter.getCondition());
      openFilters.pop();
      return input.on(passed);
    } else if (node instanceof Project project) {
      Relation input = relation(project.getInput());
      // Values that are used twice, in one query after another, would double the code each time.
      boolean computes = !project.getProjects().stream().allMatch(it -> it.isA(SqlKind.INPUT_REF));
      return scope(project, computes ? input.computed() : input).project(project);
    } else if (node instanceof Join join) {
      return join(join);
    } else if (node instanceof Aggregate aggregate) {
      return groups(aggregate, Scan.ONE_ROW, List.of());
    } else if (node instanceof SetOp set) {
      return set.getInputs().stream()
          .map(it -> cast(relation(it), types))
          .reduce((a, b) -> combine(set, a, b))
          .orElseThrow();
    } else if (node instanceof Sort sort) {
      return limit(sort, relation(sort.getInput()));
    }
    throw Refusal.of(node.getRelTypeName());
  }

  /**
   * Returns a value of the outer query's row. Calcite numbers it among all the columns of a FROM
   * clause, and does not always correct that for a GROUP BY or a part of the clause. So it is found
   * by its name, which {@link Binder} has made unique. A HAVING declares only its first subquery's
   * row.
   */
  Expr outerValue(RexCorrelVariable variable, RelDataTypeField field) {
    OuterRow declared = outerRows.get(variable.id);
    for (OuterRow row : declared == null ? openFilters : List.of(declared)) {
      int place = row.placeOf(field.getName());
      if (place >= 0) {
        return row.values.get(place);
      }
    }
    String name = field.getName().replaceAll("#\\d+", "");
    throw Refusal.of("A subquery that uses the outer column " + name + " from here", name);
  }

  /** Returns where a step's rows have a column, which may have been renamed or grouped, or -1. */
  private static int placeOf(String column, RelNode step) {
    int own = step instanceof TableScan ? -1 : step.getRowType().getFieldNames().indexOf(column);
    if (own >= 0 || step.getInputs().size() != 1) {
      return own;
    }
    int below = placeOf(column, step.getInput(0));
    if (below < 0 || step instanceof Filter) {
      return below;
    } else if (step instanceof Aggregate groups) {
      return groups.getGroupSet().asList().indexOf(below);
    }
    return step instanceof Project project
        ? project.getProjects().indexOf(RexInputRef.of(below, step.getInput(0).getRowType()))
        : -1;
  }

  /** Returns the outer rows with a query's one row, if it is an aggregate without groups. */
  Relation attachTotal(RelNode node, Plan outer, List<Expr> guards) {
    if (node instanceof Aggregate total && total.getGroupCount() == 0) {
      return groups(total, outer, guards);
    } else if (node instanceof Project project && !project.containsOver()) {
      Relation input = attachTotal(project.getInput(), outer, guards);
      return input == null ? null : scope(project, input).guardedBy(guards).project(project);
    }
    return null;
  }

  /** Joins rows with those that a subquery has for each. */
  static Plan correlate(Kind kind, Plan outer, Plan subquery) {
    return correlate(kind, outer, subquery, List.of());
  }

  /** The same, where only the outer rows matter for which all the guards hold. */
  static Plan correlate(Kind kind, Plan outer, Plan subquery, List<Expr> guards) {
    Correlation.Side side = Correlation.remove(outer, subquery, guards);
    return Filters.match(kind, outer, side.plan(), side.keys());
  }

  private Scope scope(RelNode node, Relation input) {
    node.getVariablesSet().forEach(it -> outerRows.put(it, new OuterRow(node, input.values())));
    return new Scope(this, input);
  }

  private Relation join(Join join) {
    Relation left = relation(join.getLeft()).computed();
    Relation right = relation(join.getRight()).computed();
    List<Expr> values = Relation.concat(left.values(), right.values());
    Plan pairs = Filters.join(List.of(left.plan(), right.plan()), List.of());
    JoinRelType type = join.getJoinType();
    if (type == JoinRelType.INNER) {
      return new Relation(on(join, pairs, values), values);
    } else if (!List.of(JoinRelType.LEFT, JoinRelType.RIGHT, JoinRelType.FULL).contains(type)) {
      throw Refusal.of("The join " + type);
    }
    Relation kept = type == JoinRelType.RIGHT ? right : left;
    Relation other = type == JoinRelType.RIGHT ? left : right;
    List<Relation> parts = new ArrayList<>();
    if (RexUtil.SubQueryFinder.find(join.getCondition()) == null) {
      Expr condition = scope(join, new Relation(pairs, values)).value(join.getCondition());
      List<Expr> rest = Exprs.conjuncts(condition);
      Plan partners = Filters.apply(other.plan(), Filters.take(rest, other.plan().columns()));
      List<Expr> keys = Filters.takeKeys(rest, kept.plan().columns(), partners.columns());
      if (rest.isEmpty()) {
        parts.add(new Relation(new Plan.Join(Kind.LEFT, kept.plan(), partners, keys), values));
      }
    }
    if (parts.isEmpty()) {
      parts.add(new Relation(on(join, pairs, values), values));
      parts.add(unmatched(join, kept, other, values));
    }
    if (type == JoinRelType.FULL) {
      parts.add(unmatched(join, other, kept, values));
    }
    return parts.size() == 1 ? parts.get(0) : Relation.union(parts);
  }

  private Plan on(Join join, Plan rows, List<Expr> values) {
    return scope(join, new Relation(rows, values)).filter(join.getCondition());
  }

  /** Returns the rows of one side that have no partner, with nulls for the other's values. */
  private Relation unmatched(Join join, Relation kept, Relation other, List<Expr> values) {
    List<Expr> padded = new ArrayList<>(values);
    padded.replaceAll(it -> kept.values().contains(it) ? it : Exprs.nullOf(it.type()));
    return new Relation(correlate(Kind.ANTI, kept.plan(), on(join, other.plan(), values)), padded);
  }

  /** Without a GROUP BY, each of the outer rows gets the result. */
  private Relation groups(Aggregate node, Plan outer, List<Expr> guards) {
    Relation input = relation(node.getInput());
    var aggregates = new Aggregates();
    var results = node.getAggCallList().stream().map(it -> aggregates.add(it, input)).toList();
    List<Expr> keys = node.getGroupSet().asList().stream().map(input.values()::get).toList();
    if (keys.isEmpty()) {
      return new Relation(aggregates.attach(outer, input.plan(), guards), results);
    }
    Relation groups = aggregates.groupBy(new Relation(input.plan(), keys));
    return new Relation(groups.plan(), Relation.concat(groups.values(), results));
  }

  private static Relation combine(SetOp set, Relation first, Relation second) {
    if (set.kind == SqlKind.UNION) {
      Relation all = Relation.union(List.of(first, second));
      return set.all ? all : Aggregates.distinct(all);
    }
    Relation left = Aggregates.distinct(first);
    Relation right = second.computed();
    List<Expr> keys = new ArrayList<>();
    left.values().forEach(it -> keys.add(Exprs.same(it, right.values().get(keys.size()))));
    Kind kind = set.kind == SqlKind.EXCEPT ? Kind.ANTI : Kind.SEMI;
    return left.on(new Plan.Join(kind, left.plan(), right.plan(), keys));
  }

  private static Relation limit(Sort sort, Relation input) {
    if (sort.fetch == null && sort.offset == null) {
      return input;
    } else if (sort.getCollation().getFieldCollations().isEmpty()) {
      throw Refusal.ofChance("LIMIT or OFFSET without ORDER BY", "LIMIT");
    }
    Relation rows = input.computed();
    List<Order> order = new ArrayList<>();
    for (RelFieldCollation by : sort.getCollation().getFieldCollations()) {
      boolean nullsFirst = by.nullDirection == RelFieldCollation.NullDirection.FIRST;
      order.add(
          new Order(
              rows.values().get(by.getFieldIndex()), by.direction.isDescending(), nullsFirst));
    }
    long offset = countIn(sort.offset, 0);
    long last = Math.addExact(offset, countIn(sort.fetch, Long.MAX_VALUE - offset));
    Relation first = rows.ranked("ROW_NUMBER", List.of(), order, rows.values(), last);
    Expr isPast = Exprs.compare(first.last(), ">", Exprs.of(offset));
    return rows.on(Filters.above(first.plan(), offset == 0 ? List.of() : List.of(isPast)));
  }

  static long countIn(RexNode count, long absent) {
    return count == null ? absent : ((BigDecimal) RexLiteral.numberValue(count)).longValueExact();
  }

  private static Relation cast(Relation rows, List<Type> types) {
    List<Expr> values = new ArrayList<>();
    rows.values().forEach(it -> values.add(Exprs.cast(it, types.get(values.size()))));
    return new Relation(rows.plan(), values);
  }
}
