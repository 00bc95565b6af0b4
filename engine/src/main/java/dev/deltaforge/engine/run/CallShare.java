package dev.deltaforge.engine.run;

import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * One wave's share of the calls that a store's costly maps may make at once. A build takes half, so
 * that no run waits for it, and a run takes all that is left. A single call cannot be halved, so
 * then they take turns.
 */
final class CallShare implements AutoCloseable {
  private static final int HALVES = 2;
  private static final long POLL_MILLIS = 200;

  /** By the open store, which a leader's runs and builds have in common. */
  private static final Map<Object, Semaphore> FREE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final Semaphore free;
  private final int halves;

  private CallShare(Semaphore free, int halves) {
    this.free = free;
    this.halves = halves;
  }

  /** Returns one for a wave that makes no calls. */
  static CallShare unlimited() {
    return new CallShare(new Semaphore(0), HALVES);
  }

  /** Waits for a share of {@code limit} calls. */
  static CallShare take(Object store, boolean isBuild, int limit) {
    Semaphore free = FREE.computeIfAbsent(store, first -> new Semaphore(HALVES, true));
    int least = limit < HALVES ? HALVES : 1;
    try {
      if (!isBuild && free.tryAcquire(HALVES, 0, TimeUnit.MILLISECONDS)) {
        return new CallShare(free, HALVES);
      }
      while (!free.tryAcquire(least, POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        if (Cancellations.isCancelledOnThisThread()) {
          throw new CancellationException("The work was cancelled before its calls.");
        }
      }
      return new CallShare(free, least);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The work was interrupted.", e);
    }
  }

  /** Returns by how much to divide a limit. */
  int divisor() {
    return HALVES / halves;
  }

  @Override
  public void close() {
    free.release(halves);
  }
}
