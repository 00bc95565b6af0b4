package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The wait of a server's finished build whose cutover a check holds. The build keeps clean-up from
 * deleting any version meanwhile, so it is given up after an hour. For one thread.
 */
final class HeldCutover {
  private static final Duration LONGEST_WAIT = Duration.ofHours(1);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final long MOST_POLLS_BETWEEN_TRIES = 120;

  private final Store store;
  private final LongSupplier deployment;
  private final BooleanSupplier isStopped;
  private long polls;

  HeldCutover(Store store, LongSupplier deployment, BooleanSupplier isStopped) {
    this.store = store;
    this.deployment = deployment;
    this.isStopped = isStopped;
  }

  /**
   * Returns true after an approval, or after a version later than {@code held}, which may have
   * corrected the input.
   */
  boolean awaitRelease(long held) {
    long nextTry = polls + Math.min(polls, MOST_POLLS_BETWEEN_TRIES);
    while (polls++ < LONGEST_WAIT.dividedBy(POLL) && !isStopped.getAsBoolean()) {
      LockSupport.parkNanos(POLL.toNanos());
      long number = deployment.getAsLong();
      Version head = store.version(store.peekHead());
      if (new Holds(store).standingOf(number, head) == Holds.Standing.FREE
          || (head.number() != held && polls >= nextTry)) {
        return true;
      }
    }
    return false;
  }
}
