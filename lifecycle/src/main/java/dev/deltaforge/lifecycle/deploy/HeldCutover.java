package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The wait of a server's finished build whose cutover a check holds. The build keeps clean-up from
 * deleting any version meanwhile, so it is given up after an hour. For one thread.
 */
final class HeldCutover {
  private static final Duration LONGEST_WAIT = Duration.ofHours(1);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final long MOST_POLLS_BETWEEN_TRIES = 120;

  private final Store store;
  private final long deployment;
  private final BooleanSupplier isStopped;
  private long polls;
  private Optional<Hold> triedApproval = Optional.empty();

  HeldCutover(Store store, long deployment, BooleanSupplier isStopped) {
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
      var unused = store.peekDeployment();
      Version head = store.version(store.peekHead());
      Optional<Hold> approval = new Holds(store).approval(head, deployment, job -> true);
      if (!approval.equals(triedApproval) || (head.number() != held && polls >= nextTry)) {
        triedApproval = approval;
        return true;
      }
    }
    return false;
  }
}
