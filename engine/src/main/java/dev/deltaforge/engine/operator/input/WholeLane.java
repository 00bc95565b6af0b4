package dev.deltaforge.engine.operator.input;

import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.SetCursor;

/** All of a set's rows in one lane. */
final class WholeLane extends Cursor {
  private final SetCursor rows;
  private final int last;
  private int partition;

  WholeLane(Step step, String set) {
    partition = step.assignment().lanes().first(step.assignment().lane());
    last = step.assignment().lanes().last(step.assignment().lane());
    rows = step.saved(set).selectPartition(partition);
  }

  @Override
  public boolean next() {
    while (!rows.next()) {
      if (partition == last) {
        return false;
      }
      rows.selectPartition(++partition);
    }
    standOn(rows);
    return true;
  }
}
