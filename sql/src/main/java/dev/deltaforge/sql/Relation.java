package dev.deltaforge.sql;

import dev.deltaforge.sql.Expr.Column;
import dev.deltaforge.sql.Plan.Order;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A query's rows, and its values for each. Those are computed only where they are used. */
record Relation(Plan plan, List<Expr> values) {
  /** Returns the rows of all the branches, with new columns. */
  static Relation union(List<Relation> branches) {
    List<Column> made = branches.get(0).values.stream().map(it -> new Column(it.type())).toList();
    return new Relation(new Plan.Union(made, branches), List.copyOf(made));
  }

  /**
   * Returns it with its values computed here. Then a join saves those and not what they are made
   * of, and an outer join can put nulls in their place.
   */
  Relation computed() {
    return values.stream().allMatch(plan.columns()::contains) ? this : union(List.of(this));
  }

  Relation on(Plan other) {
    return new Relation(other, values);
  }

  static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** Returns the rows with a last value that ranks them. The ties order what is left equal. */
  Relation ranked(
      String function, List<Expr> partition, List<Order> order, List<Expr> ties, long limit) {
    var all = concat(order, ties.stream().map(it -> new Order(it, false, true)).toList());
    var window = new Plan.Window(plan, partition, all, function, new Column(Type.BIGINT), limit);
    return new Relation(window, concat(values, window.made()));
  }

  Expr last() {
    return values.get(values.size() - 1);
  }
}
