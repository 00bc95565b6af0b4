package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Decides how long a new application waits for its executors. Confined to one thread.
 *
 * <p>A run that starts without some of them assigns its shards differently from the last leader,
 * and so finds cold caches. One machine may be twice as slow as another, so the next executor is
 * given as long as the first one took.
 */
public final class StartupWait {
  private static final Duration TIMEOUT_FOR_THE_FIRST = Duration.ofSeconds(60);
  private static final long LEAST_GAP_MILLIS = 3_000;
  private static final long MOST_GAP_MILLIS = 10_000;

  /** How long to wait for the last few preferred workers, if their standby replicas are here. */
  private static final Duration GAP_WITH_STANDBYS = Duration.ofSeconds(2);

  private static final Duration TIMEOUT_AFTER_THE_LAST = Duration.ofSeconds(15);
  private static final int STARTS_FOR_A_REPLACEMENT = 3;

  private int cores;
  private Duration lastArrival = Duration.ZERO;
  private long gapMillis;
  private Duration deadline = TIMEOUT_FOR_THE_FIRST;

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

  /**
   * Notes which preferred workers have come by now, and returns whether to wait for more. The other
   * workers may come later: among a thousand there are always a few that are slow or cannot be
   * reached.
   */
  public boolean areAwaited(Duration waited, ShardCoverage coverage) {
    return areAwaited(waited, coverage.onPreferred(), coverage.shards())
        && !(coverage.isEnough() && waited.minus(lastArrival).compareTo(GAP_WITH_STANDBYS) > 0);
  }

  /** Notes how many cores have come by now, and returns whether to wait for more. */
  public boolean areAwaited(Duration waited, int coresHere, int coresExpected) {
    if (coresHere > cores) {
      if (cores == 0) {
        gapMillis = Math.max(LEAST_GAP_MILLIS, Math.min(MOST_GAP_MILLIS, waited.toMillis()));
      }
      cores = coresHere;
      lastArrival = waited;
      deadline = waited.plusMillis(gapMillis);
    }
    return (cores == 0 || cores < coresExpected) && waited.compareTo(deadline) <= 0;
  }
}
