package dev.deltaforge.formats.parse;

import dev.deltaforge.store.io.Daemons;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A thread pool without a queue. When all threads are busy the caller does the work itself. That
 * gives backpressure, and lets one piece of work wait for another without a deadlock.
 */
public final class HelperThreads implements AutoCloseable {
  private static final long LONGEST_WAIT_MILLIS = 1000;

  private final int threads;
  private final Turns turns;
  private final Semaphore free;
  private final ExecutorService pool = Executors.newCachedThreadPool(Daemons.named("ingest"));

  /** The caller counts as one of the threads. */
  public HelperThreads(int threads) {
    this.threads = threads;
    this.turns = new Turns(threads);
    this.free = new Semaphore(threads - 1);
  }

  /** Returns whether all work is done by its caller. */
  boolean areNone() {
    return threads == 1;
  }

  /** Returns whether the callers that are {@link #inTurn} keep most of the cores busy. */
  boolean areOfNoUse() {
    return areNone() || 2 * turns.availablePermits() < threads;
  }

  /** Runs the work here and on free threads, {@code most} in all, and does not wait for those. */
  void runOnUpTo(int most, Runnable work) {
    for (int i = 1; i < Math.min(threads, most); i++) {
      share(
          () -> {
            work.run();
            return null;
          });
    }
    work.run();
  }

  /**
   * Limits how many callers work at once, because hundreds would leave no CPU for read requests.
   * The wait is short, since the other callers may be stuck in a write.
   */
  <T> T inTurn(Supplier<T> work) {
    boolean hasTurn = false;
    try {
      hasTurn = turns.tryAcquire(LONGEST_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    try {
      return work.get();
    } finally {
      turns.release(hasTurn ? 1 : 0);
    }
  }

  /** Lets one more caller work while this one waits, and then goes on without queueing again. */
  <T> T lendingTurn(Supplier<T> wait) {
    turns.release();
    try {
      return wait.get();
    } finally {
      turns.takeAtOnce();
    }
  }

  /** Starts the work on a free thread, or runs it here if there is none. */
  <T> CompletableFuture<T> share(Supplier<T> work) {
    if (!free.tryAcquire()) {
      return doHere(work);
    }
    return CompletableFuture.supplyAsync(work, Daemons.orHere(pool))
        .whenComplete((r, e) -> free.release());
  }

  static <T> CompletableFuture<T> doHere(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Runnable::run);
  }

  /** Waits for all the work, failed or not. Returns its results, or throws its first failure. */
  public static <T> List<T> join(List<CompletableFuture<T>> work) {
    CompletableFuture.allOf(work.toArray(CompletableFuture[]::new)).exceptionally(e -> null).join();
    List<T> results = new ArrayList<>();
    try {
      work.forEach(piece -> results.add(piece.join()));
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    }
    return results;
  }

  @Override
  public void close() {
    pool.shutdown();
  }

  private static final class Turns extends Semaphore {
    private static final long serialVersionUID = 1;

    Turns(int count) {
      super(count, true);
    }

    void takeAtOnce() {
      reducePermits(1);
    }
  }
}
