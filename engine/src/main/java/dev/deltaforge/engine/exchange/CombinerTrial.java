package dev.deltaforge.engine.exchange;

/**
 * Decides whether a {@link SortBuffer} looks for an equal row before it appends one. The lookup
 * often misses the processor's cache, so it is paused after a trial in which few rows were found.
 * The result is the same either way, because equal rows are also summed when they are sorted.
 */
final class CombinerTrial {
  /** Lookups go on if at least one in this many finds a row. */
  private static final int LOOKUPS_PER_HIT = 8;

  private static final int TRIALS_PER_PAUSE = 15;

  private final int trialRows;
  private int lookups;
  private int hits;
  private int rowsToSkip;

  CombinerTrial(int trialRows) {
    this.trialRows = trialRows;
  }

  /** Returns whether the next row is to be looked up. */
  boolean looksUpNext() {
    if (rowsToSkip > 0) {
      rowsToSkip--;
      return false;
    }
    if (++lookups == trialRows) {
      rowsToSkip = hits * LOOKUPS_PER_HIT < trialRows ? TRIALS_PER_PAUSE * trialRows : 0;
      lookups = 0;
      hits = 0;
    }
    return true;
  }

  void countHit() {
    hits++;
  }
}
