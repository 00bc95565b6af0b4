package dev.deltaforge.server.routes;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads the latest value of something from the storage, so that concurrent callers share reads, and
 * with a deadline that the storage's own calls do not have.
 *
 * <p>Invariant: a caller gets the result of a read that began after it called, so nothing older
 * than what any server has already shown. All who call during one read share the next. That one
 * does not wait for a slow read to end, or its callers would wait for two slow reads.
 */
final class CoalescingReader<T> implements AutoCloseable {
  /** Reads that overlap start this far apart, so they cost no more than quick ones in a row do. */
  private static final Duration SPACING = Duration.ofMillis(20);

  private static final int MOST_AT_ONCE = 8;

  private final Supplier<T> read;
  private final Duration deadline;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(MOST_AT_ONCE, Daemons.named("head-reader"));

  /** When each result is due, the earliest first. */
  private final Map<CompletableFuture<T>, Long> unanswered = new LinkedHashMap<>();

  private CompletableFuture<T> next;
  private boolean isWatched;
  private long lastBegunNanos;
  private int underWay;

  CoalescingReader(Supplier<T> read, Duration deadline) {
    this.read = read;
    this.deadline = deadline;
  }

  T get() throws InterruptedException {
    return await(soon());
  }

  /**
   * Returns the result of the next read, which fails at the deadline. What depends on that result
   * runs on the reading thread, and must not wait.
   */
  synchronized CompletableFuture<T> soon() {
    if (next == null) {
      // While all reads hang, latecomers are refused at once and can try another server.
      var result = new CompletableFuture<T>();
      unanswered.put(result, System.nanoTime() + deadline.toNanos());
      if (!isWatched) {
        watchAfter(deadline.toNanos());
      }
      Daemons.patient(threads).execute(this::readOnce);
      // Last, since only that read clears it. It begins once this method has returned.
      next = result;
    }
    return next;
  }

  /** Waits for what {@link #soon} returned. */
  static <T> T await(CompletableFuture<T> result) throws InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DeltaForgeException known
          ? known
          : unconfirmed(e.getCause().toString(), e);
    }
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  private void readOnce() {
    CompletableFuture<T> result = begin();
    CompletableFuture<T> outcome = CompletableFuture.supplyAsync(read, Runnable::run);
    synchronized (this) {
      underWay--;
      unanswered.remove(result);
      notifyAll();
    }
    result.completeAsync(outcome::join, Runnable::run);
  }

  /** One timer serves all reads, since to set one for each would wake a thread each time. */
  private void watchAfter(long nanos) {
    CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(this::failOverdue);
    isWatched = true;
  }

  private void failOverdue() {
    long now = System.nanoTime();
    List<CompletableFuture<T>> overdue;
    synchronized (this) {
      isWatched = false;
      overdue = unanswered.keySet().stream().filter(it -> unanswered.get(it) - now <= 0).toList();
      overdue.forEach(unanswered::remove);
      unanswered.values().stream().findFirst().ifPresent(due -> watchAfter(due - now));
    }
    overdue.forEach(
        it -> it.completeExceptionally(unconfirmed("its storage does not answer", null)));
  }

  /** Waits until the next read may begin, and returns what its callers wait for. */
  private synchronized CompletableFuture<T> begin() {
    long due = lastBegunNanos + SPACING.toNanos();
    try {
      while (underWay > 0 && due - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, due - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    underWay++;
    lastBegunNanos = System.nanoTime();
    CompletableFuture<T> result = next;
    next = null;
    return result;
  }

  private static DeltaForgeException unconfirmed(String reason, Exception cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "This server cannot confirm what is latest: %s. Ask another, or name a version."
            .formatted(reason),
        cause);
  }
}
