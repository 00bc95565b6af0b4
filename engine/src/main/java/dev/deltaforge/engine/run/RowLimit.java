package dev.deltaforge.engine.run;

import java.io.Serializable;

/**
 * Tells the tasks of one stage when so much work is left that the run had better start again.
 *
 * @param toWiden with more rows than this left, the runner has more lanes to offer
 * @param toTurnFull with more than this, a full run is cheaper
 * @param spent the rows of the earlier stages, which a wider run would repeat
 * @param fullRatio how many rows the later stages handled for each of this one's, in a full run
 * @param seenRatio the same, in the last run that fanned out
 * @param seenRows how many rows this stage handled in that run
 */
record RowLimit(
    double toWiden,
    double toTurnFull,
    double spent,
    double fullRatio,
    double seenRatio,
    long seenRows)
    implements Serializable {
  static final double NEVER = Double.POSITIVE_INFINITY;
  static final RowLimit NONE = new RowLimit(NEVER, NEVER, 0, 0, 0, 0);

  boolean isNone() {
    return toWiden == NEVER && toTurnFull == NEVER;
  }

  /**
   * Predicts the rows of the later stages. A change cannot reach more than everything, so growth
   * that was seen in a smaller run is not assumed for the rest of a larger one.
   */
  double rowsAfter(double stageRows) {
    double known = Math.min(stageRows, seenRows);
    double ratioBeyond = seenRows == 0 ? fullRatio : Math.min(fullRatio, seenRatio);
    return known * seenRatio + (stageRows - known) * ratioBeyond;
  }

  /** Returns whether to start again, once the stage has handled {@code done} rows. */
  boolean isExceeded(double done, double left) {
    return left > toTurnFull || left > Math.max(toWiden, Width.SURPRISE * (spent + done));
  }
}
