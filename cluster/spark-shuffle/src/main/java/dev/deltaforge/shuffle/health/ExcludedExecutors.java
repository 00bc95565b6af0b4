package dev.deltaforge.shuffle.health;

import dev.deltaforge.shuffle.fetch.ExecutorIsolatedException;
import dev.deltaforge.shuffle.fetch.ReplicaLocations;
import dev.deltaforge.spark.spi.RunnerState;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.FetchFailed;
import org.apache.spark.TaskEndReason;
import org.apache.spark.TaskKilled;
import org.apache.spark.scheduler.TaskInfo;

/**
 * The executors that get no tasks for a while, because theirs failed or stalled. What they hold is
 * still fetched. Confined to the lock of {@link ExecutorHealth}.
 */
final class ExcludedExecutors {
  /** Each further exclusion is twice as long, up to {@link #MOST_DOUBLINGS} times. */
  static final Duration FIRST_TERM = Duration.ofSeconds(30);

  private static final int MOST_DOUBLINGS = 6;

  /** So many attempts in a row must fail, or lose to speculative attempts. */
  private static final int STRIKES = 3;

  /** At most one in so many is excluded: if more are in trouble, the cause is not in them. */
  private static final int EXECUTORS_PER_EXCLUSION = 10;

  private final InstantSource clock;
  private final RunnerState runner;
  private final Map<String, Integer> strikes = new HashMap<>();
  private final Map<String, Integer> exclusionCounts = new HashMap<>();
  private final Map<String, Instant> terms = new HashMap<>();

  ExcludedExecutors(InstantSource clock, RunnerState runner) {
    this.runner = runner;
    this.clock = clock;
  }

  private Set<String> executors() {
    Instant now = clock.instant();
    terms.values().removeIf(until -> until.isBefore(now));
    return Set.copyOf(terms.keySet());
  }

  /**
   * Notes how an attempt ended, on one of these executors. A fetch fails only after its relays have
   * tried too, so one failure is already the evidence of several machines.
   */
  void recordTaskEnd(TaskInfo attempt, TaskEndReason end, Set<String> executors) {
    String executor = attempt.executorId();
    if (end instanceof FetchFailed failure && failure.bmAddress() != null) {
      String reason = "neither " + attempt.host() + " nor its relays could fetch from it";
      ReplicaLocations.holdersOf(failure.bmAddress(), failure.reduceId())
          .forEach(holder -> exclude(holder.executor(), reason, executors));
    } else if (end instanceof ExceptionFailure failure
        && ExecutorIsolatedException.explains(failure)) {
      exclude(executor, "could not reach the machines that hold its input", executors);
    } else if (end instanceof ExceptionFailure || lostToSpeculation(attempt, end)) {
      if (strikes.merge(executor, 1, Integer::sum) >= STRIKES) {
        String last =
            end instanceof ExceptionFailure failure
                ? "threw " + failure.className()
                : "lost to a speculative attempt";
        exclude(
            executor, "several attempts in a row failed or stalled; the last " + last, executors);
      }
    } else if (attempt.successful()) {
      strikes.remove(executor);
    }
  }

  void forget(String executor) {
    terms.remove(executor);
    strikes.remove(executor);
    exclusionCounts.remove(executor);
  }

  private static boolean lostToSpeculation(TaskInfo attempt, TaskEndReason end) {
    return !attempt.speculative()
        && end instanceof TaskKilled killed
        && killed.reason().matches(".*(another attempt succeeded|Stage finished).*");
  }

  private void exclude(String executor, String reason, Set<String> executors) {
    int most = 1 + executors.size() / EXECUTORS_PER_EXCLUSION;
    if (executors.contains(executor) && executors().size() < most && !terms.containsKey(executor)) {
      int doublings =
          Math.min(MOST_DOUBLINGS, exclusionCounts.merge(executor, 1, Integer::sum) - 1);
      Duration term = FIRST_TERM.multipliedBy(1L << doublings);
      terms.put(executor, clock.instant().plus(term));
      runner.exclude(executor, reason, terms.get(executor));
    }
  }
}
