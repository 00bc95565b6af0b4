package dev.deltaforge.sql.plan;

import dev.deltaforge.sql.plan.Expr.Column;
import java.util.List;
import java.util.stream.Stream;

/** A query's rows, and its values for each. Those are computed only where they are used. */
public record Relation(Plan plan, List<Expr> values) {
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

  static List<Expr> concat(List<? extends Expr> first, List<? extends Expr> second) {
    return Stream.<Expr>concat(first.stream(), second.stream()).toList();
  }
}
