package dev.deltaforge.spark.placement;

import dev.deltaforge.spark.fetch.CutOff;
import dev.deltaforge.spark.fetch.Holders;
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
 * still fetched. Confined to its roster's lock.
 */
final class Bench {
  /** Each further term is twice as long, up to {@link #MOST_DOUBLINGS} times. */
  static final Duration FIRST_TERM = Duration.ofSeconds(30);

  private static final int MOST_DOUBLINGS = 6;

  /** So many attempts in a row must fail, or lose to their twins. */
  private static final int STRIKES = 3;

  /** At most one in so many is benched: if more are in trouble, the cause is not in them. */
  private static final int EXECUTORS_PER_SEAT = 10;

  private final InstantSource clock;
  private final Exclusions exclusions;
  private final Map<String, Integer> strikes = new HashMap<>();
  private final Map<String, Integer> termsServed = new HashMap<>();
  private final Map<String, Instant> terms = new HashMap<>();

  Bench(InstantSource clock, Exclusions exclusions) {
    this.exclusions = exclusions;
    this.clock = clock;
  }

  Set<String> executors() {
    Instant now = clock.instant();
    terms.values().removeIf(until -> until.isBefore(now));
    return Set.copyOf(terms.keySet());
  }

  /**
   * Notes how an attempt ended, on one of these executors. A fetch fails only after its helpers
   * have tried too, so one failure is already the evidence of several machines.
   */
  void judge(TaskInfo attempt, TaskEndReason end, Set<String> executors) {
    String executor = attempt.executorId();
    if (end instanceof FetchFailed failure && failure.bmAddress() != null) {
      String reason = "neither " + attempt.host() + " nor its helpers could fetch from it";
      Holders.decode(failure.bmAddress())
          .forEach(holder -> seat(holder.executor(), reason, executors));
    } else if (end instanceof ExceptionFailure failure && CutOff.explains(failure)) {
      seat(executor, "could not reach the machines that hold its input", executors);
    } else if (end instanceof ExceptionFailure || lostToItsTwin(attempt, end)) {
      if (strikes.merge(executor, 1, Integer::sum) >= STRIKES) {
        String last =
            end instanceof ExceptionFailure failure
                ? "threw " + failure.className()
                : "lost to a speculative attempt";
        seat(executor, "several attempts in a row failed or stalled; the last " + last, executors);
      }
    } else if (attempt.successful()) {
      strikes.remove(executor);
    }
  }

  void forget(String executor) {
    terms.remove(executor);
    strikes.remove(executor);
    termsServed.remove(executor);
  }

  private static boolean lostToItsTwin(TaskInfo attempt, TaskEndReason end) {
    return !attempt.speculative()
        && end instanceof TaskKilled killed
        && killed.reason().matches(".*(another attempt succeeded|Stage finished).*");
  }

  private void seat(String executor, String reason, Set<String> executors) {
    int seats = 1 + executors.size() / EXECUTORS_PER_SEAT;
    if (executors.contains(executor)
        && executors().size() < seats
        && !terms.containsKey(executor)) {
      int doublings = Math.min(MOST_DOUBLINGS, termsServed.merge(executor, 1, Integer::sum) - 1);
      Duration term = FIRST_TERM.multipliedBy(1L << doublings);
      terms.put(executor, clock.instant().plus(term));
      // The only executor goes on getting tasks.
      if (executors.size() > 1) {
        exclusions.benched(executor, reason, terms.get(executor));
      }
    }
  }
}
