package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Aggregate;
import dev.deltaforge.sql.Plan.Fold;
import dev.deltaforge.sql.Plan.Kind;
import dev.deltaforge.sql.Plan.Measure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.core.AggregateCall;

/** Collects the aggregates of one step. SQL's functions are all made of a few exact folds. */
final class Aggregates {
  private final Map<Measure, Column> columns = new LinkedHashMap<>();

  static Relation distinct(Relation rows) {
    return new Aggregates().groupBy(rows);
  }

  Expr add(AggregateCall call, Relation input) {
    String function = call.getAggregation().getName();
    if (call.getArgList().size() > 1 || call.distinctKeys != null) {
      throw Refusal.ofFunction(function, " of several values");
    }
    Expr value =
        call.getArgList().isEmpty() ? Expr.TRUE : input.values().get(call.getArgList().get(0));
    if (call.hasFilter()) {
      value = Exprs.when(input.values().get(call.filterArg), value, Exprs.nullOf(value.type()));
    }
    boolean distinct = call.isDistinct();
    return switch (function) {
      case "COUNT" -> Exprs.coalesce(add(Fold.COUNT, value, distinct), Exprs.of(0));
      case "MIN", "BOOL_AND" -> add(Fold.MIN, value, false);
      case "MAX", "BOOL_OR" -> add(Fold.MAX, value, false);
      case "SUM" -> Exprs.cast(add(Fold.SUM, exact(value), distinct), Type.of(call.getType()));
      case "AVG" -> {
        Expr sum = add(Fold.SUM, exact(value), distinct);
        yield Exprs.call(
            Type.DOUBLE, "Numbers.mean($0, $1)", sum, add(Fold.COUNT, value, distinct));
      }
      default -> throw Refusal.ofFunction(function, "");
    };
  }

  Expr add(Fold fold, Expr value, boolean distinct) {
    Type type = fold == Fold.COUNT ? Type.BIGINT : value.type();
    return columns.computeIfAbsent(new Measure(fold, value, distinct), it -> new Column(type));
  }

  /** Returns the groups of rows that have the same values, and those values. */
  Relation groupBy(Relation rows) {
    Map<Column, Expr> keys = new LinkedHashMap<>();
    rows.values().forEach(it -> keys.put(new Column(it.type()), it));
    Map<Column, Measure> measures = new LinkedHashMap<>();
    columns.forEach((measure, column) -> measures.put(column, measure));
    return new Relation(new Aggregate(rows.plan(), keys, measures), List.copyOf(keys.keySet()));
  }

  /** Gives each outer row the aggregates of the rows that a subquery has for it. */
  Plan attach(Plan outer, Plan ungated, List<Expr> guards) {
    List<Expr> folded = columns.keySet().stream().map(Measure::value).toList();
    Plan subquery = Gate.before(ungated, folded, outer, guards);
    if (!Collections.disjoint(Expr.columnsOf(folded), outer.columns())) {
      return Planner.correlate(
          Kind.LEFT, outer, groupBy(new Relation(subquery, List.of())).plan(), guards);
    }
    Correlation.Side rows = Correlation.remove(outer, subquery, guards);
    Relation groups = groupBy(new Relation(rows.plan(), Exprs.sides(rows.keys(), 1)));
    List<Expr> keys = new ArrayList<>();
    for (Expr key : rows.keys()) {
      keys.add(Exprs.equalityLike(key, key.operands().get(0), groups.values().get(keys.size())));
    }
    return new Plan.Join(Kind.LEFT, outer, groups.plan(), keys);
  }

  /** Doubles are added exactly, so that their order cannot matter. */
  private static Expr exact(Expr number) {
    return number.type() == Type.DOUBLE
        ? Exprs.call(Type.DECIMAL, "Numbers.exact($0)", number)
        : Exprs.cast(number, Type.DECIMAL);
  }
}
