package dev.deltaforge.engine.run;

import dev.deltaforge.engine.run.RowProfile.Yield;
import java.io.Serializable;

/**
 * Tells the tasks of one stage when so much work is left that the run had better start again.
 *
 * @param toWiden with more rows than this left, the runner has more shards to offer
 * @param toTurnFull with more than this, a full run is cheaper
 * @param spent the rows of the earlier stages, which a wider run would repeat
 * @param leastGain how many times the repeated rows must be left, for a wider run to pay
 * @param full what this stage's rows led to in the last full run
 * @param seen what they led to in the last run that fanned out
 */
record RowLimit(
    double toWiden, double toTurnFull, double spent, double leastGain, Yield full, Yield seen)
    implements Serializable {
  static final double NEVER = Double.POSITIVE_INFINITY;
  static final RowLimit NONE = new RowLimit(NEVER, NEVER, 0, 0, Yield.NONE, Yield.NONE);

  boolean isNone() {
    return toWiden == NEVER && toTurnFull == NEVER;
  }

  /**
   * Predicts the rows of the later stages. A change cannot reach more than everything, so growth
   * that was seen in a smaller run is not assumed for the rest of a larger one.
   */
  double rowsAfter(double sent) {
    double known = Math.min(sent, seen.sent());
    double ratioBeyond = seen.sent() == 0 ? full.ratio() : Math.min(full.ratio(), seen.ratio());
    return known * seen.ratio() + (sent - known) * ratioBeyond;
  }

  /** Returns whether to start again, once the stage has handled {@code done} rows. */
  boolean isExceeded(double done, double left) {
    return left > toTurnFull || left > Math.max(toWiden, leastGain * (spent + done));
  }
}
