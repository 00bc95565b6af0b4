package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A step that the public API has. Steps may share an input, and are told apart by identity. While a
 * subquery is being planned, its steps may use columns of the query around it.
 */
sealed interface Plan {
  List<Plan> inputs();

  /** Returns all that it computes from a row. */
  List<Expr> expressions();

  /** Returns the columns that it makes itself. */
  default List<Column> made() {
    return List.of();
  }

  /** Returns the columns of its rows. */
  default Set<Column> columns() {
    Set<Column> all = new LinkedHashSet<>(made());
    if (this instanceof Filter || this instanceof Window || this instanceof Join) {
      all.addAll(inputs().get(0).columns());
    }
    if (this instanceof Join join && (join.kind == Kind.INNER || join.kind == Kind.LEFT)) {
      all.addAll(join.right.columns());
    }
    return all;
  }

  /** A step with one input. */
  sealed interface Unary extends Plan {
    Plan input();

    @Override
    default List<Plan> inputs() {
      return List.of(input());
    }
  }

  /** The rows of a table or view, which need no inputs and no expressions. */
  record Scan(String table, List<Column> made, List<Plan> inputs, List<Expr> expressions)
      implements Plan {
    static final Scan ONE_ROW = new Scan(null, List.of(), List.of(), List.of());
  }

  /** Keeps the rows for which all the conditions are true. They are tested in order. */
  record Filter(Plan input, List<Expr> expressions) implements Unary {}

  /** Makes a row of each row of each branch. With one branch, it is a projection. */
  record Union(List<Column> made, List<Relation> branches) implements Plan {
    @Override
    public List<Plan> inputs() {
      return branches.stream().map(Relation::plan).toList();
    }

    @Override
    public List<Expr> expressions() {
      return branches.stream().flatMap(it -> it.values().stream()).toList();
    }
  }

  /** A join on equalities alone, each of which has the left side's value first. */
  record Join(Kind kind, Plan left, Plan right, List<Expr> expressions) implements Plan {
    @Override
    public List<Plan> inputs() {
      return List.of(left, right);
    }

    Join of(Plan otherLeft, Plan otherRight) {
      return new Join(kind, otherLeft, otherRight, expressions);
    }
  }

  enum Kind {
    INNER,
    LEFT,
    SEMI,
    ANTI
  }

  /** Makes a row for each group. Unlike SQL, it makes none of no rows, even if it has no keys. */
  record Aggregate(Plan input, Map<Column, Expr> keys, Map<Column, Measure> measures)
      implements Unary {
    @Override
    public List<Column> made() {
      return Relation.concat(keys.keySet(), measures.keySet());
    }

    @Override
    public List<Expr> expressions() {
      return Relation.concat(
          keys.values(), measures.values().stream().map(it -> it.value).toList());
    }
  }

  /** A function of a group's values that are not null. */
  record Measure(Fold fold, Expr value, boolean distinct) {}

  /** A SUM is of decimals. ANY_ROW is true, so that only a group's coming or going is a change. */
  enum Fold {
    COUNT,
    SUM,
    MIN,
    MAX,
    ANY_ROW
  }

  /**
   * Ranks each partition's rows by ROW_NUMBER, RANK or DENSE_RANK, and keeps those up to a rank.
   */
  record Window(
      Plan input, List<Expr> partition, List<Order> order, String function, Column rank, long limit)
      implements Unary {
    @Override
    public List<Column> made() {
      return List.of(rank);
    }

    @Override
    public List<Expr> expressions() {
      return Relation.concat(partition, order.stream().map(Order::value).toList());
    }
  }

  record Order(Expr value, boolean descending, boolean nullsFirst) {
    Order with(Map<Column, Expr> values) {
      return new Order(value.with(values), descending, nullsFirst);
    }
  }
}
