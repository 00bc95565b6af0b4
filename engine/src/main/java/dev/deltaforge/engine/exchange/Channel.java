package dev.deltaforge.engine.exchange;

import dev.deltaforge.store.sorted.Cursor;

/** The way into one step. */
public interface Channel {
  /** Returns the stage in which the step runs. */
  int stage();

  /**
   * Returns the stage whose tasks run the step themselves on what they make for it, so long as all
   * of that is for their own lane. It is the step's own, or its only sender's.
   */
  int nearStage();

  /**
   * Returns rows, still sorted, that mean the same to the step as {@code rows} and may be fewer.
   */
  Cursor combine(Cursor rows);
}
