package dev.deltaforge.engine.run;

import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * One wave's share of the calls that each of its costly maps may make at once. A build takes half,
 * so that no run waits for it, and a run takes all that is left. A single call cannot be halved, so
 * then they take turns.
 */
final class CallShare implements AutoCloseable {
  private static final int HALVES = 2;
  private static final long POLL_MILLIS = 200;

  /** By the open store, which a leader's runs and builds have in common, and by the map's name. */
  private static final Map<Object, Map<String, Semaphore>> FREE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final Map<Semaphore, Integer> taken = new HashMap<>();
  private int mostTasks = Integer.MAX_VALUE;
  private int divisor = 1;

  private CallShare() {}

  /** Waits for a share of each limit. All take them in one order, so none waits in a circle. */
  static CallShare take(Object store, boolean isBuild, Map<String, Integer> limits) {
    var byMap = FREE.computeIfAbsent(store, first -> new ConcurrentHashMap<>());
    CallShare share = new CallShare();
    try {
      new TreeMap<>(limits)
          .forEach(
              (map, limit) -> {
                Semaphore free = byMap.computeIfAbsent(map, first -> new Semaphore(HALVES, true));
                int halves = halvesOf(free, isBuild, limit);
                share.taken.put(free, halves);
                share.mostTasks = Math.min(share.mostTasks, limit / (HALVES / halves));
                share.divisor = Math.max(share.divisor, HALVES / halves);
              });
      return share;
    } catch (RuntimeException | Error e) {
      share.close();
      throw e;
    }
  }

  private static int halvesOf(Semaphore free, boolean isBuild, int limit) {
    int least = limit < HALVES ? HALVES : 1;
    try {
      if (!isBuild && free.tryAcquire(HALVES, 0, TimeUnit.MILLISECONDS)) {
        return HALVES;
      }
      while (!free.tryAcquire(least, POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        if (Cancellations.isCancelledOnThisThread()) {
          throw new CancellationException("The work was cancelled before its calls.");
        }
      }
      return least;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The work was interrupted.", e);
    }
  }

  int mostTasks() {
    return mostTasks;
  }

  /** Returns by how much to divide a limit. */
  int divisor() {
    return divisor;
  }

  @Override
  public void close() {
    taken.forEach(Semaphore::release);
  }
}
