package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.reduce.PartialTotals;
import dev.deltaforge.engine.operator.reduce.Totals;
import dev.deltaforge.engine.operator.reduce.Totals.Subtotal;
import dev.deltaforge.store.model.Table;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Plans totals, which count and sum by key, and save only their results. */
final class TotalsRules {
  /** The first table that publishes each of the totals. */
  private final Map<Node<?>, Graph.Table<?>> tables = new IdentityHashMap<>();

  private final List<Graph.Table<?>> allTables;

  TotalsRules(Graph graph) {
    allTables = graph.tables();
    for (Graph.Table<?> table : graph.tables()) {
      if (table.rows() instanceof Node.Totals<?, ?, ?> totals
          && totals.keyFields() > 0
          && FieldTracer.keepsFields(totals.type())) {
        tables.putIfAbsent(totals, table);
      }
    }
  }

  /**
   * Saves published totals as their table, which then needs no operator and no second copy. A table
   * is partitioned by its first field, so such totals are too.
   */
  boolean planAsTable(StepBuilder step) {
    if (step.declaration() instanceof Graph.Table<?> table
        && table.equals(tables.get(table.rows()))) {
      step.flowOf(table.rows());
      return true;
    } else if (step.declaration() instanceof Node.Totals<?, ?, ?> totals) {
      if (tables.containsKey(totals)) {
        planAsTable(step, totals, tables.get(totals));
        return true;
      } else if (totals.keyFields() > 0 && !FieldTracer.keepsFields(totals.type())) {
        step.skipped(
            "'%s' cannot be saved as a table, because %s has a constructor or accessors of its own.",
            totals.name(), totals.type().getSimpleName());
      } else if (totals.keyFields() > 0) {
        step.skipped(
            "'%s' is not published unchanged. If it were, its table would be its only saved state.",
            totals.name());
      }
    }
    return false;
  }

  private void planAsTable(StepBuilder step, Node.Totals<?, ?, ?> totals, Graph.Table<?> table) {
    String name = step.uniqueName(totals.name());
    Shape key = totals.groups().keys().shape();
    Shape first = totals.keyFields() == 1 ? key : table.firstField();
    Totals<?> operator = add(step, totals, name, Table.setOf(table.name()), first);
    step.applied(
        "'%s' is published unchanged, so the table '%s' is its only saved state.",
        name, table.name());
    if (!first.equals(key)) {
      step.inputs().replaceAll(input -> byFirstField(step, operator, input));
      step.output().serveTopKFilters();
    }
  }

  /** Many keys share a first field. If that is hot, they are summed by whole key on the way. */
  private static <K, S> KeyedInput<K, S> byFirstField(
      StepBuilder step, Totals<?> totals, KeyedInput<K, S> input) {
    int owner = input.channels().get(0);
    String name = step.uniqueName(totals.name() + " (hot keys)");
    int partial =
        step.add(new PartialTotals(name, totals.format(), totals.partitionKey(), owner), owner);
    step.applied(
        "'%s' is partitioned by its first field, like that table. If a value of this field is hot, its rows are summed in '%s' first.",
        totals.name(), name);
    return input.via(
        ListSink.of(totals.name(), input, totals.partitionKey(), owner, partial), owner, partial);
  }

  /** Saves the results in a set of their own. */
  void plan(StepBuilder step, Node.Totals<?, ?, ?> totals) {
    String name = step.uniqueName(totals.name());
    add(step, totals, name, Operator.setOf(name), totals.groups().keys().shape());
    step.applied("'%s' counts and sums, so it saves only its results, one row for each key.", name);
  }

  /** Adds the operator, whose rows are partitioned by the {@code leading} fields of their key. */
  private <K, S, T> Totals<T> add(
      StepBuilder step, Node.Totals<K, S, T> totals, String name, String set, Shape leading) {
    Shape key = totals.groups().keys().shape();
    Subtotal.Format format = new Subtotal.Format(key, totals.values().size());
    Flow<T> rows = step.output();
    Totals<T> operator =
        new Totals<>(name, set, format, leading, totals.rows(), rows, rows.topKFilters());
    Optional<SharedSortRule> shared = SharedSortRule.find(totals, allTables);
    if (shared.isPresent()) {
      int writer = step.writerOf(shared.get().table());
      shared.get().connect(step, writer, step.add(operator, rows));
    } else {
      step.feed(
          totals.groups(), ChannelSinks.subtotal(name, totals.values()), step.add(operator, rows));
    }
    return operator;
  }
}
