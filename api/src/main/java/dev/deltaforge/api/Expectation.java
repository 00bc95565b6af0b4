package dev.deltaforge.api;

import dev.deltaforge.api.graph.Check;

/**
 * Declares a check of one table. A run whose result fails the check publishes nothing. Its batches
 * stay pending until a later batch or a rollback corrects them, or an operator approves them.
 */
public final class Expectation {
  private final transient JobDefinition.Scope scope;
  private final String table;

  Expectation(JobDefinition.Scope scope, String table) {
    this.scope = scope;
    this.table = table;
  }

  /**
   * Holds a version in which the table has lost more than a share of its rows. The share is of the
   * table's largest size in the last 24 hours that had a version, or since a smaller size was
   * approved.
   *
   * @param share at least 0 and below 1, such as 0.1 for a tenth
   */
  public void shrinksAtMost(double share) {
    if (!(share >= 0 && share < 1)) {
      throw new IllegalArgumentException(
          "The share by which the table '%s' may shrink must be at least 0 and below 1, such as 0.1 for a tenth, but is %s."
              .formatted(table, share));
    }
    scope.add(new Check.ShrinksAtMost(table, share));
  }

  /**
   * Holds a version in which the table has a row. The table is meant to list violations, such as
   * documents that lack a grant. Rows that were approved hold no later version while they stay.
   */
  public void isEmpty() {
    scope.add(new Check.IsEmpty(table));
  }
}
