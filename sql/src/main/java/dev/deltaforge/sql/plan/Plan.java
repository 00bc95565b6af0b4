package dev.deltaforge.sql.plan;

import dev.deltaforge.sql.plan.Expr.Column;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A step that the public API has. Steps may share an input, and are told apart by identity. While a
 * subquery is being planned, its steps may use columns of the query around it.
 */
public sealed interface Plan {
  List<Plan> inputs();

  /** Returns the columns that it makes itself. */
  List<Column> made();

  /** Returns all that it computes from a row. */
  List<Expr> expressions();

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

  /** The rows of a table or view. Without a name, it is one row that has no columns. */
  record Scan(String table, List<Column> made) implements Plan {
    static final Scan ONE_ROW = new Scan(null, List.of());

    @Override
    public List<Plan> inputs() {
      return List.of();
    }

    @Override
    public List<Expr> expressions() {
      return List.of();
    }
  }

  /** Keeps the rows for which all the conditions are true. They are tested in order. */
  record Filter(Plan input, List<Expr> expressions) implements Plan {
    @Override
    public List<Plan> inputs() {
      return List.of(input);
    }

    @Override
    public List<Column> made() {
      return List.of();
    }
  }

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

    @Override
    public List<Column> made() {
      return List.of();
    }
  }

  /** The kinds of {@link Join}. */
  enum Kind {
    INNER,
    LEFT,
    SEMI,
    ANTI
  }

  /** Makes a row for each group. Unlike SQL, it makes none of no rows, even if it has no keys. */
  record Aggregate(Plan input, Map<Column, Expr> keys, Map<Column, Measure> measures)
      implements Plan {
    @Override
    public List<Plan> inputs() {
      return List.of(input);
    }

    @Override
    public List<Column> made() {
      return Stream.concat(keys.keySet().stream(), measures.keySet().stream()).toList();
    }

    @Override
    public List<Expr> expressions() {
      return Stream.concat(keys.values().stream(), measures.values().stream().map(Measure::value))
          .toList();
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
   * Sorts each partition, and gives each row a value that depends on its place.
   *
   * @param ties orders the rows that {@code order} leaves equal
   * @param function a call of the runtime's {@code Windows}, with $0 for a function of a row that
   *     gives the first argument
   * @param limit how many of a partition's rows are wanted, at most
   */
  record Window(
      Plan input,
      List<Expr> partition,
      List<Order> order,
      List<Expr> ties,
      String function,
      List<Expr> arguments,
      Column result,
      long limit)
      implements Plan {
    public static final String ROW_NUMBER = "rowNumber()";

    @Override
    public List<Plan> inputs() {
      return List.of(input);
    }

    @Override
    public List<Column> made() {
      return List.of(result);
    }

    @Override
    public List<Expr> expressions() {
      List<Expr> all = new ArrayList<>(partition);
      order.forEach(it -> all.add(it.value));
      all.addAll(ties);
      all.addAll(arguments);
      return all;
    }
  }

  /** One item of an ORDER BY. */
  record Order(Expr value, boolean descending, boolean nullsFirst) {}
}
