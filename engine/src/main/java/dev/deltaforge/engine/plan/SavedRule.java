package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.OneRow;
import dev.deltaforge.engine.operator.SavedRows;

/** Gives rows that the job wants kept the operator that saves them. */
final class SavedRule {
  private SavedRule() {}

  static void planOneRow(StepBuilder step, Node.OneRow node) {
    Flow<Unit> row = step.output();
    String name = step.uniqueName(node.name());
    step.add(new OneRow(name, row), row);
    step.coordinatedBy(run -> OneRow.coordinator());
    step.applied("'%s' gives its row once, and saves that it has.", name);
  }

  static <T> void plan(StepBuilder step, Node.Saved<T> saved) {
    Flow<T> rows = step.output();
    String name = step.uniqueName(saved.name());
    int channel = step.add(new SavedRows<>(name, saved.rows(), rows), rows);
    step.flowOf(saved.from()).intoSaved(saved.rows(), channel, rows);
    step.applied("'%s' saves its rows, so the steps after it are rebuilt from them.", name);
  }
}
