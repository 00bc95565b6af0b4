package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Aggregate;
import dev.deltaforge.sql.Plan.Filter;
import dev.deltaforge.sql.Plan.Join;
import dev.deltaforge.sql.Plan.Kind;
import dev.deltaforge.sql.Plan.Measure;
import dev.deltaforge.sql.Plan.Union;
import dev.deltaforge.sql.Plan.Window;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns a subquery that uses an outer query's columns into one side of a join with that query.
 *
 * <p>If it only compares its own values with them for equality, those are the join's keys.
 * Otherwise it is computed once for each distinct value of the outer columns, its <em>domain</em>,
 * and each of its rows carries the value that it belongs to.
 */
final class Correlation {
  private final Map<Plan, Set<Column>> free = new IdentityHashMap<>();

  /** A gate gives its join no column, so all tables behind it can share it. */
  private final Map<Plan, Bound> gates = new IdentityHashMap<>();

  private final Plan outer;
  private final Set<Column> outerColumns;
  private List<Column> used;
  private Relation domain;

  /** Rows that no longer depend on the outer query, and the equalities that tie them to it. */
  record Side(Plan plan, List<Expr> keys) {}

  /** Rows, and their own copies of the outer columns. */
  private record Bound(Plan plan, Map<Column, Expr> copies) {}

  private Correlation(Plan outer) {
    this.outer = outer;
    outerColumns = outer.columns();
  }

  /** Nothing is computed from an outer row for which a guard does not hold, since it may fail. */
  static Side remove(Plan outer, Plan subquery, List<Expr> guards) {
    return new Correlation(outer).remove(subquery, Exprs.all(Expr.Form.AND, guards));
  }

  private Side remove(Plan subquery, Expr guard) {
    Plan plain = subquery;
    List<Expr> keys = List.of();
    if (subquery instanceof Filter filter) {
      List<Expr> rest = new ArrayList<>(filter.expressions());
      keys = Filters.takeKeys(rest, outerColumns, filter.columns());
      plain = Filters.above(filter.input(), rest);
    }
    // A join's keys cannot use the columns of a query that is yet further out.
    boolean keysSuffice =
        outerColumns.containsAll(guard.columns())
            || Exprs.sides(keys, 0).stream().noneMatch(Exprs::mayFail);
    if (freeIn(plain).isEmpty() && keysSuffice) {
      return new Side(plain, keys.stream().map(it -> guarded(it, guard)).toList());
    }
    used = List.copyOf(freeIn(subquery));
    domain =
        Aggregates.distinct(
            new Relation(
                Filters.above(outer, guard.equals(Expr.TRUE) ? List.of() : List.of(guard)),
                List.copyOf(used)));
    Bound rows = bind(subquery);
    return new Side(
        rows.plan, used.stream().map(it -> Exprs.same(it, rows.copies.get(it))).toList());
  }

  private static Expr guarded(Expr key, Expr guard) {
    Expr own = key.operands().get(0);
    return guard.equals(Expr.TRUE) || !Exprs.mayFail(own)
        ? key
        : Exprs.equalityLike(
            key, Exprs.when(guard, own, Exprs.nullOf(own.type())), key.operands().get(1));
  }

  /** Returns the outer columns that a plan uses. It may also hold the outer query, as a domain. */
  private Set<Column> freeIn(Plan plan) {
    if (!free.containsKey(plan)) {
      Set<Column> all = new LinkedHashSet<>(Expr.columnsOf(plan.expressions()));
      plan.inputs().forEach(it -> all.removeAll(it.columns()));
      all.retainAll(outerColumns);
      plan.inputs().forEach(it -> all.addAll(freeIn(it)));
      free.put(plan, all);
    }
    return free.get(plan);
  }

  private Bound bind(Plan plan) {
    if (freeIn(plan).isEmpty()) {
      Relation copy = Relation.union(List.of(domain));
      return new Bound(
          Filters.join(List.of(plan, copy.plan()), List.of()), copiesIn(copy.values()));
    } else if (plan instanceof Join join) {
      return bindJoin(join);
    } else if (plan instanceof Union union) {
      List<Relation> branches = new ArrayList<>();
      for (Relation branch : union.branches()) {
        Bound in = bind(branch.plan());
        branches.add(
            new Relation(in.plan, Expr.with(Relation.concat(branch.values(), used), in.copies)));
      }
      List<Column> copies = used.stream().map(it -> new Column(it.type())).toList();
      return new Bound(
          new Union(Relation.concat(union.made(), copies), branches), copiesIn(copies));
    }
    Bound in = bind(plan.inputs().get(0));
    if (plan instanceof Aggregate group) {
      Map<Column, Expr> keys = new LinkedHashMap<>();
      in.copies.values().forEach(it -> keys.put(new Column(it.type()), it));
      Map<Column, Expr> copies = copiesIn(List.copyOf(keys.keySet()));
      group.keys().forEach((column, value) -> keys.put(column, value.with(in.copies)));
      Map<Column, Measure> measures = new LinkedHashMap<>(group.measures());
      measures.replaceAll(
          (column, it) -> new Measure(it.fold(), it.value().with(in.copies), it.distinct()));
      return new Bound(new Aggregate(in.plan, keys, measures), copies);
    } else if (plan instanceof Window window) {
      List<Expr> partition = Expr.with(Relation.concat(used, window.partition()), in.copies);
      var order = window.order().stream().map(it -> it.with(in.copies)).toList();
      return new Bound(
          new Window(in.plan, partition, order, window.function(), window.rank(), window.limit()),
          in.copies);
    }
    return new Bound(Filters.apply(in.plan, Expr.with(plan.expressions(), in.copies)), in.copies);
  }

  /** A join's keys use only its own inputs' columns. */
  private Bound bindJoin(Join join) {
    if (join.kind() == Kind.INNER && freeIn(join.left()).isEmpty()) {
      Bound right = bind(join.right());
      return new Bound(join.of(join.left(), right.plan), right.copies);
    }
    Bound left = bind(join.left());
    Plan right = join.right();
    List<Expr> keys = new ArrayList<>(join.expressions());
    if (!freeIn(right).isEmpty()) {
      Bound other = Gate.is(join) ? gates.computeIfAbsent(right, this::bind) : bind(right);
      used.forEach(it -> keys.add(Exprs.same(left.copies.get(it), other.copies.get(it))));
      right = other.plan;
    }
    return new Bound(new Join(join.kind(), left.plan, right, keys), left.copies);
  }

  private Map<Column, Expr> copiesIn(List<? extends Expr> values) {
    Map<Column, Expr> copies = new LinkedHashMap<>();
    used.forEach(it -> copies.put(it, values.get(copies.size())));
    return copies;
  }
}
