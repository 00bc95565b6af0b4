package dev.deltaforge.sql.plan;

import dev.deltaforge.sql.plan.Expr.Column;
import dev.deltaforge.sql.plan.Plan.Aggregate;
import dev.deltaforge.sql.plan.Plan.Fold;
import dev.deltaforge.sql.plan.Plan.Join;
import dev.deltaforge.sql.plan.Plan.Kind;
import dev.deltaforge.sql.plan.Plan.Measure;
import dev.deltaforge.sql.syntax.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.calcite.rel.core.AggregateCall;

/** Collects the aggregates of one step. SQL's functions are all made of a few exact folds. */
final class Aggregates {
  private final Map<Measure, Column> columns = new LinkedHashMap<>();

  static Relation distinct(Relation rows) {
    return new Aggregates().groupBy(rows);
  }

  /** Returns the value of a function, given a way to fold its argument. */
  static Expr valueOf(String function, Expr argument, BiFunction<Fold, Expr, Expr> fold) {
    switch (function) {
      case "COUNT":
        return Exprs.coalesce(fold.apply(Fold.COUNT, argument), Exprs.of(0));
      case "MIN", "BOOL_AND", "EVERY":
        return fold.apply(Fold.MIN, argument);
      case "MAX", "BOOL_OR":
        return fold.apply(Fold.MAX, argument);
      case "SUM":
        return sumOf(argument, fold);
      case "AVG":
        return Exprs.call(
            Type.DOUBLE,
            "Numbers.quotient($0, $1)",
            fold.apply(Fold.SUM, exact(argument)),
            fold.apply(Fold.COUNT, argument));
      case "VAR_POP", "VAR_SAMP", "VARIANCE":
        Expr count = fold.apply(Fold.COUNT, argument);
        Expr lost = Exprs.of(function.equals("VAR_POP") ? 0 : 1);
        Expr variance =
            Exprs.call(
                Type.DOUBLE,
                "Numbers.variance($0, $1, $2, $3)",
                fold.apply(Fold.SUM, exact(argument)),
                fold.apply(Fold.SUM, Exprs.call(Type.DECIMAL, "$0.pow(2)", exact(argument))),
                count,
                lost);
        return Exprs.when(Exprs.compare(count, ">", lost), variance, Exprs.nullOf(Type.DOUBLE));
      case "STDDEV_POP", "STDDEV_SAMP", "STDDEV":
        String ofSquare = function.equals("STDDEV_POP") ? "VAR_POP" : "VAR_SAMP";
        return Exprs.call(Type.DOUBLE, "Math.sqrt($0)", valueOf(ofSquare, argument, fold));
      default:
        throw Refusal.ofFunction(function);
    }
  }

  Expr add(AggregateCall call, List<Expr> values) {
    String function = call.getAggregation().getName();
    if (call.getArgList().size() > 1 || call.distinctKeys != null) {
      throw Refusal.ofFunction(function, " of several values");
    }
    Expr argument = call.getArgList().isEmpty() ? Expr.TRUE : values.get(call.getArgList().get(0));
    if (call.hasFilter()) {
      argument = Exprs.when(values.get(call.filterArg), argument, Exprs.nullOf(argument.type()));
    }
    boolean distinct = call.isDistinct();
    if (distinct && function.matches("VAR.*|STDDEV.*")) {
      throw Refusal.ofFunction(function, " of DISTINCT values");
    }
    return Exprs.cast(
        valueOf(function, argument, (fold, value) -> add(fold, value, distinct)),
        Type.of(call.getType()));
  }

  Expr add(Fold fold, Expr value, boolean distinct) {
    boolean isOrdered = fold == Fold.MIN || fold == Fold.MAX;
    return columns.computeIfAbsent(
        new Measure(fold, value, distinct && !isOrdered), it -> new Column(typeOf(fold, value)));
  }

  static Type typeOf(Fold fold, Expr value) {
    return fold == Fold.COUNT ? Type.BIGINT : value.type();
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
  Plan attach(Plan outer, Plan subquery) {
    // What is folded may use the outer row too.
    if (columns.keySet().stream()
        .anyMatch(it -> it.value().columns().stream().anyMatch(outer.columns()::contains))) {
      return attach(
          outer, Correlation.remove(outer, groupBy(new Relation(subquery, List.of())).plan()));
    }
    Correlation.Side rows = Correlation.remove(outer, subquery);
    Relation groups =
        groupBy(
            new Relation(
                rows.plan(), rows.keys().stream().map(it -> it.operands().get(1)).toList()));
    List<Expr> keys = new ArrayList<>();
    for (Expr key : rows.keys()) {
      keys.add(Exprs.equalityLike(key, key.operands().get(0), groups.values().get(keys.size())));
    }
    return attach(outer, new Correlation.Side(groups.plan(), keys));
  }

  private static Plan attach(Plan outer, Correlation.Side groups) {
    return new Join(Kind.LEFT, outer, groups.plan(), groups.keys());
  }

  private static Expr sumOf(Expr argument, BiFunction<Fold, Expr, Expr> fold) {
    Expr sum = fold.apply(Fold.SUM, exact(argument));
    return Exprs.cast(sum, argument.type() == Type.VARCHAR ? Type.DECIMAL : argument.type());
  }

  /** Doubles are added exactly, so that their order cannot matter. */
  private static Expr exact(Expr number) {
    return number.type() == Type.DOUBLE
        ? Exprs.call(Type.DECIMAL, "Numbers.exact($0)", number)
        : Exprs.cast(number, Type.DECIMAL);
  }
}
