package dev.deltaforge.shuffle.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a dead executor from a slow one, by how long it has been silent. Thread-safe.
 *
 * <p>To give an executor up costs about as much time as the work in progress has taken, since its
 * part is done again from the start. So the timeout grows with that work: a small run waits for
 * seconds, and a full run outlasts a long pause.
 */
public final class FailureDetector {
  private static final Duration LEAST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MOST_TIMEOUT = Duration.ofSeconds(45);

  /**
   * Longer than during a small run: a burst of uploads can hold up heartbeats, and a new executor
   * is cold.
   */
  private static final Duration TIMEOUT_BETWEEN_RUNS = Duration.ofSeconds(10);

  /**
   * How much longer than usual they may take if all are silent. The driver is then likely to be cut
   * off, and it lets another server lead only once it has given them up.
   */
  private static final Duration GRACE_FOR_ALL = Duration.ofSeconds(15);

  /** A heartbeat is due every second. */
  private static final Duration SUSPICIOUS = Duration.ofMillis(1750);

  /** In longer work heartbeats are often late, and a few seconds matter little. */
  private static final Duration SMALL_RUN = Duration.ofSeconds(15);

  /** The timeout grows by the age of the work in progress, divided by this. */
  private static final int WORK_PER_TIMEOUT = 4;

  private final Map<String, Duration> byExecutor = new HashMap<>();

  /** Returns the timeout for a silence that began after so much work. */
  public static Duration timeout(Duration work) {
    Duration timeout =
        work.isNegative() ? LEAST_TIMEOUT : LEAST_TIMEOUT.plus(work.dividedBy(WORK_PER_TIMEOUT));
    return timeout.compareTo(MOST_TIMEOUT) < 0 ? timeout : MOST_TIMEOUT;
  }

  public synchronized void heard(String executor) {
    byExecutor.put(executor, Duration.ZERO);
  }

  public synchronized void forget(String executor) {
    byExecutor.remove(executor);
  }

  /** Notes that the driver has listened for so long. Its own pauses must not count. */
  public synchronized void listened(Duration time) {
    byExecutor.replaceAll((executor, silence) -> silence.plus(time));
  }

  /**
   * Returns the executors to give up.
   *
   * @param work how long the oldest work in progress has taken; zero if nothing waits
   */
  public synchronized List<String> overdue(Duration work) {
    // If most are silent, the fault is likelier the driver's than theirs.
    long silent = silentFor(LEAST_TIMEOUT.dividedBy(2)).size();
    boolean hurried = 2 * silent <= byExecutor.size();
    boolean cutOff = silent == byExecutor.size();
    return byExecutor.keySet().stream()
        .filter(
            executor -> {
              Duration silence = byExecutor.get(executor);
              Duration usual = work.isZero() ? TIMEOUT_BETWEEN_RUNS : timeout(work.minus(silence));
              return silence.compareTo(hurried ? usual : MOST_TIMEOUT) > 0
                  || (cutOff && silence.compareTo(usual.plus(GRACE_FOR_ALL)) > 0);
            })
        .toList();
  }

  /**
   * Returns the executors that are to get no new tasks, so that each stage of a run does not wait
   * for them in turn. A wrong suspicion ends nothing, so it comes much sooner than a verdict.
   */
  public synchronized List<String> suspects(Duration work) {
    List<String> silent = silentFor(SUSPICIOUS);
    return work.isZero() || work.compareTo(SMALL_RUN) > 0 || 2 * silent.size() > byExecutor.size()
        ? List.of()
        : silent;
  }

  /** Returns whether every executor is silent, each for so long that it alone would be given up. */
  public synchronized boolean isCutOff(Duration work) {
    int due = byExecutor.size();
    return due > 1
        && due
            == silentFor(LEAST_TIMEOUT).stream()
                .map(byExecutor::get)
                .filter(silence -> silence.compareTo(timeout(work.minus(silence))) > 0)
                .count();
  }

  /** Returns the executors that have been silent for longer than {@code time}. */
  public synchronized List<String> silentFor(Duration time) {
    return byExecutor.keySet().stream()
        .filter(executor -> byExecutor.get(executor).compareTo(time) > 0)
        .toList();
  }
}
