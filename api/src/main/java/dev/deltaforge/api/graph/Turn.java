package dev.deltaforge.api.graph;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The turn of one of the two threads of a {@link SecondCall}, which never run at once. */
final class Turn {
  /** Most turns come back sooner than a thread could sleep and wake. */
  private static final int SPINS = 256;

  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private volatile Thread owner;
  private volatile boolean isGiven;

  /** Makes it the turn of the calling thread. */
  void claim() {
    owner = Thread.currentThread();
  }

  void give() {
    isGiven = true;
    LockSupport.unpark(owner);
  }

  /** Waits until it is given. Throws if the other thread needs a lock that this one holds. */
  void awaitFrom(Turn other) {
    for (int i = 0; i < SPINS && !isGiven; i++) {
      Thread.onSpinWait();
    }
    boolean interrupted = false;
    try {
      while (!isGiven) {
        long start = System.nanoTime();
        LockSupport.parkNanos(LOOK_NANOS);
        interrupted |= Thread.interrupted();
        if (System.nanoTime() - start >= LOOK_NANOS && other.waitsForLockOf(owner) && !isGiven) {
          throw new RowRefusedException(
              "A function under tryFlatMap shares a lock with another step, and its results cannot be copied. Emit immutable records, or emit outside the lock.");
        }
      }
      isGiven = false;
    } finally {
      if (interrupted) {
        owner.interrupt();
      }
    }
  }

  private boolean waitsForLockOf(Thread holder) {
    ThreadInfo info =
        owner == null ? null : ManagementFactory.getThreadMXBean().getThreadInfo(owner.getId());
    return info != null && info.getLockOwnerId() == holder.getId();
  }
}
