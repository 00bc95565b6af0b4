package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.store.sorted.Cursor;

/** Another cursor's rows, each saved as it passes. */
final class Saving extends Cursor {
  private final SetWriter writer;
  private Cursor rows;

  Saving(SetWriter writer) {
    this.writer = writer;
  }

  Saving of(Cursor source) {
    rows = source;
    return this;
  }

  @Override
  public boolean next() {
    if (!rows.next()) {
      return false;
    }
    standOn(rows);
    writer.add(rows);
    return true;
  }
}
