package dev.deltaforge.engine.plan;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.operator.TableWriter;
import java.util.List;

/** Gives an output table the operator that saves its rows. */
final class TableRule {
  private TableRule() {}

  static <T> void plan(StepBuilder step, Graph.Table<T> table) {
    int writer = step.add(new TableWriter(table.name(), table.shape(), List.of(), true));
    step.flowOf(table.rows())
        .into(ChannelSinks.table(table.codec(), table.firstField(), writer), writer);
    step.applied(
        "'%s' is published, so its rows are saved, partitioned by their first field, '%s'.",
        table.name(), table.shape().fields().get(0).name());
  }
}
