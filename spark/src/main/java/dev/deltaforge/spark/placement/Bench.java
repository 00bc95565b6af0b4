package dev.deltaforge.spark.placement;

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

  /** A stay on the bench, for the fault of {@code suspect}: itself, or a peer out of its reach. */
  private record Term(Instant until, String suspect) {}

  private final InstantSource clock;
  private final Map<String, Integer> strikes = new HashMap<>();
  private final Map<String, Integer> termsServed = new HashMap<>();
  private final Map<String, Term> terms = new HashMap<>();

  Bench(InstantSource clock) {
    this.clock = clock;
  }

  Set<String> executors() {
    Instant now = clock.instant();
    terms.values().removeIf(term -> term.until().isBefore(now));
    return Set.copyOf(terms.keySet());
  }

  /** Notes how an attempt ended, on one of these executors. */
  void judge(TaskInfo attempt, TaskEndReason end, Set<String> executors) {
    String executor = attempt.executorId();
    if (end instanceof FetchFailed failure && failure.bmAddress() != null) {
      String peer = failure.bmAddress().executorId();
      pardonAccusersOf(peer);
      seat(peer, peer, executors);
    } else if (end instanceof ExceptionFailure failure
        && failure.exception().getOrElse(() -> null) instanceof Unreachable link) {
      if (!terms.containsKey(link.peer())) {
        seat(executor, link.peer(), executors);
      }
    } else if (end instanceof ExceptionFailure || lostToItsTwin(attempt, end)) {
      if (strikes.merge(executor, 1, Integer::sum) >= STRIKES) {
        seat(executor, executor, executors);
      }
    } else if (attempt.successful()) {
      strikes.remove(executor);
    }
  }

  void forget(String executor) {
    pardonAccusersOf(executor);
    terms.remove(executor);
    strikes.remove(executor);
    termsServed.remove(executor);
  }

  private static boolean lostToItsTwin(TaskInfo attempt, TaskEndReason end) {
    return !attempt.speculative()
        && end instanceof TaskKilled killed
        && killed.reason().matches(".*(another attempt succeeded|Stage finished).*");
  }

  private void pardonAccusersOf(String peer) {
    for (String executor : executors()) {
      if (terms.get(executor).suspect().equals(peer) && !executor.equals(peer)) {
        terms.remove(executor);
        termsServed.merge(executor, -1, Integer::sum);
      }
    }
  }

  private void seat(String executor, String suspect, Set<String> executors) {
    int seats = 1 + executors.size() / EXECUTORS_PER_SEAT;
    if (executors.contains(suspect) && executors().size() < seats && !terms.containsKey(executor)) {
      int doublings = Math.min(MOST_DOUBLINGS, termsServed.merge(executor, 1, Integer::sum) - 1);
      Duration term = FIRST_TERM.multipliedBy(1L << doublings);
      terms.put(executor, new Term(clock.instant().plus(term), suspect));
    }
  }
}
