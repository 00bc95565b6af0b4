package dev.deltaforge.engine.exchange;

import dev.deltaforge.store.sorted.Cursor;

/** The way into one step. */
public interface Channel {
  /** Returns the stage in which the step runs. */
  int stage();

  /**
   * Returns rows, still sorted, that mean the same to the step as {@code rows} and may be fewer.
   */
  Cursor combine(Cursor rows);
}
