package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Decides how long a new application waits for its executors. Confined to one thread.
 *
 * <p>One machine may be twice as slow as another, so the next executor is given as long as the
 * first one took. Among hundreds a few are always slow or out of reach, and those may come later.
 */
public final class StartupWait {
  private static final Duration TIMEOUT_FOR_THE_FIRST = Duration.ofSeconds(60);
  private static final long LEAST_GAP_MILLIS = 3_000;
  private static final long MOST_GAP_MILLIS = 10_000;

  private static final Duration TIMEOUT_AFTER_THE_LAST = Duration.ofSeconds(15);
  private static final int STARTS_FOR_A_REPLACEMENT = 3;

  private static final int LATE_SHARE = 40;

  private final long leastGapMillis;
  private int cores;
  private long gapMillis;
  private Duration deadline = TIMEOUT_FOR_THE_FIRST;

  /** On a shared cluster the first one's start may have been under way long before the wait. */
  public StartupWait(boolean isShared) {
    leastGapMillis = isShared ? MOST_GAP_MILLIS : LEAST_GAP_MILLIS;
  }

  /**
   * Returns how long an application waits once it has lost all its executors. A new one may fare
   * better, but would begin to count deaths anew, and so might never find a record that kills.
   *
   * @param startup how long the application waited for executors as it began
   */
  public static Duration forReplacements(boolean countsDeaths, boolean isShared, Duration startup) {
    if (!countsDeaths) {
      return TIMEOUT_AFTER_THE_LAST;
    }
    // On a shared cluster the next executor may need an image, or a new machine.
    Duration start = isShared ? TIMEOUT_FOR_THE_FIRST : startup;
    return Collections.max(
        List.of(TIMEOUT_AFTER_THE_LAST, start.multipliedBy(STARTS_FOR_A_REPLACEMENT)));
  }

  /** Notes how many cores have come by now, and returns whether to wait for more. */
  public boolean areAwaited(Duration waited, int coresHere, int coresExpected) {
    if (coresHere > cores) {
      if (cores == 0) {
        gapMillis = Math.max(leastGapMillis, Math.min(MOST_GAP_MILLIS, waited.toMillis()));
      }
      cores = coresHere;
      deadline = waited.plusMillis(gapMillis);
    }
    return (cores == 0 || cores < coresExpected - coresExpected / LATE_SHARE)
        && waited.compareTo(deadline) <= 0;
  }
}
