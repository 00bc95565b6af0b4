package dev.deltaforge.engine.exchange;

/**
 * Switches an optimization off while it helps too few rows to pay for itself, as adaptive partial
 * aggregation does in SQL engines. After each trial of so many rows it either goes on, or pauses
 * for fifteen times as many and then tries again. The result must be the same either way.
 */
public final class Trial {
  private static final int TRIALS_PER_PAUSE = 15;

  private final int trialRows;
  private final double leastShareHelped;
  private int tried;
  private int helped;
  private int rowsToSkip;

  public Trial(int trialRows, double leastShareHelped) {
    this.trialRows = trialRows;
    this.leastShareHelped = leastShareHelped;
  }

  /** Counts a row, and returns whether the optimization is to be tried on it. */
  public boolean admitsRow() {
    if (rowsToSkip > 0) {
      rowsToSkip--;
      return false;
    }
    if (++tried == trialRows) {
      rowsToSkip = helped < leastShareHelped * trialRows ? TRIALS_PER_PAUSE * trialRows : 0;
      tried = 0;
      helped = 0;
    }
    return true;
  }

  public void countHelped(int rows) {
    helped += rows;
  }
}
