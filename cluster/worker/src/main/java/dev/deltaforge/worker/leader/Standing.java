package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.worker.task.Messages;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Whether a worker has kept up lately. One rule covers a new JVM, an empty cache, a slow disk and a
 * slow link: a worker that has come back, was late twice in a short time, or failed where another
 * succeeded, is on probation. Its partner then runs its tasks, and it runs each as a
 * <em>shadow</em>, on which nothing relies. That warms it, and about one run without a late shadow
 * ends the probation. One that has failed also comes after the workers of other pairs, and a shadow
 * that fails starts its probation anew. Thread-safe.
 */
final class Standing {
  /** An attempt that ends sooner has not been late, though another may have beaten it. */
  static final Duration LEAST_LATE = Duration.ofMillis(200);

  private static final int DEBT_OF_LATENESS = 4;
  private static final int MOST_DEBT = 2 * DEBT_OF_LATENESS;

  /** No shadow calls a service, so only time can restore the trust in a route to one. */
  private static final Duration WITHOUT_CALLS = Duration.ofMinutes(10);

  private record Name(long workflow, int attempt) {}

  /** From when an attempt holds its worker up, and from when it counts as late. */
  private record Due(long nanos, long lateNanos) {}

  /** The attempts that have not reported, each with when it is due, or null. */
  private final Map<Name, Due> dues = new HashMap<>();

  private int debt;
  private boolean isOnProbation;
  private boolean isFailing;
  private long callsFromNanos = System.nanoTime();

  Standing(boolean isNew) {
    owe(isNew ? MOST_DEBT : 0);
  }

  /** Call this before the order is sent. */
  synchronized void began(long workflow, int attempt) {
    dues.put(new Name(workflow, attempt), null);
  }

  /** Sets when an attempt that no longer matters should end, unless it has ended. */
  synchronized void expect(long workflow, int attempt, long nanos, long lateNanos) {
    dues.replace(new Name(workflow, attempt), new Due(nanos, lateNanos));
  }

  /** Takes an attempt's last report. */
  synchronized void hear(Messages.Report report) {
    Due due = dues.remove(new Name(report.channel(), report.attempt()));
    if (isFailing && report instanceof Messages.Failed failed && failed.isWorthARetry()) {
      owe(MOST_DEBT);
    } else if (due != null && isPast(due.lateNanos)) {
      owe(DEBT_OF_LATENESS);
    } else if (report instanceof Messages.Done) {
      owe(-1);
    }
  }

  synchronized void putOnProbation() {
    owe(MOST_DEBT);
  }

  /** Notes that it has failed a task which another worker has finished. */
  synchronized void failedAlone(Task<?> task) {
    putOnProbation();
    isFailing = true;
    if (task.hasExternalEffects()) {
      callsFromNanos = System.nanoTime() + WITHOUT_CALLS.toNanos();
    }
  }

  synchronized boolean isFailing() {
    return isFailing;
  }

  /** Returns whether it should get tasks that call a service. */
  synchronized boolean mayCall() {
    return isPast(callsFromNanos);
  }

  /** Returns whether an overdue attempt still has one of its threads. */
  synchronized boolean isBehind() {
    for (Due due : dues.values()) {
      if (due != null && isPast(due.nanos)) {
        return true;
      }
    }
    return false;
  }

  synchronized boolean isOnProbation() {
    return isOnProbation;
  }

  private void owe(int more) {
    debt = Math.max(0, Math.min(MOST_DEBT, debt + more));
    isOnProbation = debt > (isOnProbation ? 0 : DEBT_OF_LATENESS);
    isFailing &= isOnProbation;
  }

  private static boolean isPast(long nanos) {
    return System.nanoTime() - nanos >= 0;
  }
}
