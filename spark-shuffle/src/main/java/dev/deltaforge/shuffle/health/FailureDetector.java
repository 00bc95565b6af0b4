package dev.deltaforge.shuffle.health;

import static java.util.function.Predicate.not;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells a dead executor from a slow one, by how long it has been silent. Thread-safe.
 *
 * <p>To give an executor up costs about as much time as the work in progress has taken, since its
 * part is done again from the start. So patience grows with that work: a tick waits for seconds,
 * and a build sits out a long pause. Between runs it is given up too, so that its stand-ins can
 * fill their caches before the next.
 */
public final class FailureDetector {
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(5);
  private static final Duration MOST_PATIENCE = Duration.ofSeconds(45);

  /**
   * Longer than a tick's: a burst of uploads can hold up heartbeats, and a new executor is cold.
   */
  private static final Duration PATIENCE_BETWEEN_RUNS = Duration.ofSeconds(10);

  /** Patience grows by one part in so many of the work at stake. */
  private static final int WORK_PER_PATIENCE = 4;

  /** A resting executor's silence counts from the end of its rest, and is negative until then. */
  private final Map<String, Duration> byExecutor = new HashMap<>();

  private final Set<String> resting = new HashSet<>();

  /** Returns how long to bear a silence that began after so much work. */
  public static Duration patience(Duration work) {
    Duration patience =
        work.isNegative() ? LEAST_PATIENCE : LEAST_PATIENCE.plus(work.dividedBy(WORK_PER_PATIENCE));
    return patience.compareTo(MOST_PATIENCE) < 0 ? patience : MOST_PATIENCE;
  }

  public synchronized void heard(String executor) {
    byExecutor.put(executor, Duration.ZERO);
    resting.remove(executor);
  }

  /** Notes that an executor, which has just been heard, may be silent for so long. */
  synchronized void rests(String executor, Duration time) {
    byExecutor.put(executor, time.negated());
    resting.add(executor);
  }

  public synchronized void forget(String executor) {
    byExecutor.remove(executor);
    resting.remove(executor);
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
    // If most are silent, the fault is likelier the driver's than theirs. Those that rest
    // are no evidence either way.
    long silent =
        silentFor(LEAST_PATIENCE.dividedBy(2)).stream().filter(not(resting::contains)).count();
    boolean hurried = 2 * silent <= byExecutor.size() - resting.size();
    return byExecutor.keySet().stream()
        .filter(
            executor -> {
              Duration silence = byExecutor.get(executor);
              Duration usual =
                  work.isZero() ? PATIENCE_BETWEEN_RUNS : patience(work.minus(silence));
              return silence.compareTo(hurried ? usual : MOST_PATIENCE) > 0;
            })
        .toList();
  }

  /** Returns the executors that have been silent for longer than {@code time}. */
  public synchronized List<String> silentFor(Duration time) {
    return byExecutor.keySet().stream()
        .filter(executor -> byExecutor.get(executor).compareTo(time) > 0)
        .toList();
  }
}
