package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.TableWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Spares totals their shuffle. Suppose that a job publishes its links by target, and also counts
 * them by target. The table's writer then has each target's links in a row, and adds them up.
 *
 * @param summed the index of each of the totals' values among the table's fields
 */
record SharedSortRule(Graph.Table<?> table, List<Integer> summed) {
  /** Returns the rule for the first table that has the totals' key first, and all their values. */
  static Optional<SharedSortRule> find(Node.Totals<?, ?, ?> totals, List<Graph.Table<?>> tables) {
    return tables.stream().flatMap(table -> match(totals, table).stream()).findFirst();
  }

  private static Optional<SharedSortRule> match(Node.Totals<?, ?, ?> totals, Graph.Table<?> table) {
    Node.Grouped<?, ?> groups = totals.groups();
    Optional<Object> toRow = Optional.empty();
    if (table.rows() != groups.from()) {
      if (!(table.rows() instanceof Node.FlatMap<?, ?> map
          && map.from() == groups.from()
          && (Object) map.function() instanceof Node.OneToOne<?, ?> one)) {
        return Optional.empty();
      }
      toRow = Optional.of(one.function());
    } else if (table.rows() instanceof Node.Totals) {
      // Such a table may have no writer.
      return Optional.empty();
    }
    List<Integer> summed = new ArrayList<>();
    for (Object value : totals.values()) {
      summed.add(Projections.fieldOf(value, toRow, table.shape(), Shape.Scalar.LONG));
    }
    int key = Projections.fieldOf(groups.key(), toRow, table.shape(), groups.keys().shape());
    return key == 0 && !summed.contains(Projections.NO_FIELD)
        ? Optional.of(new SharedSortRule(table, List.copyOf(summed)))
        : Optional.empty();
  }

  /** Has the table's writer feed the totals, whose channel must come after the writer's. */
  void connect(StepBuilder step, int writer, int totals) {
    PlanNodes planNodes = step.planNodes();
    TableWriter plain = (TableWriter) planNodes.operator(writer);
    planNodes.replace(writer, plain.feeding(new TableWriter.Fed(totals, summed)), totals);
    planNodes.runWithSenders(totals);
    step.apply(
        PlanRule.optimization(
            "shared sort",
            it ->
                it.applied(
                    "The table '%s' has the key and the values of '%s', so they are added up from its sorted rows, without a shuffle of their own.",
                    table.name(), planNodes.operator(totals).name())));
  }
}
