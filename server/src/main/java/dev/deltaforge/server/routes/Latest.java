package dev.deltaforge.server.routes;

import dev.deltaforge.server.schedule.Threads;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Asks the storage what is latest, with a deadline that the storage's own calls do not have.
 *
 * <p>Invariant: a caller gets the result of a read that began after it called, so nothing older
 * than what any server has already shown. All who call during one read share the next.
 */
final class Latest<T> implements AutoCloseable {
  private final Supplier<T> look;
  private final Duration deadline;
  private final ExecutorService thread = Executors.newSingleThreadExecutor(Threads.named("latest"));
  private CompletableFuture<T> next;
  private long nextAskedNanos;

  Latest(Supplier<T> look, Duration deadline) {
    this.look = look;
    this.deadline = deadline;
  }

  T get() throws InterruptedException {
    CompletableFuture<T> result;
    long leftNanos;
    synchronized (this) {
      if (next == null) {
        next = new CompletableFuture<>();
        nextAskedNanos = System.nanoTime();
        thread.execute(this::lookOnce);
      }
      result = next;
      // While a read hangs, latecomers are refused at once and can try another server.
      leftNanos = nextAskedNanos + deadline.toNanos() - System.nanoTime();
    }
    try {
      return result.get(leftNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw unconfirmed("its storage does not answer", e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DeltaForgeException known
          ? known
          : unconfirmed(e.getCause().toString(), e);
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void lookOnce() {
    CompletableFuture<T> result;
    synchronized (this) {
      result = next;
      next = null;
    }
    result.completeAsync(look, Runnable::run);
  }

  private static DeltaForgeException unconfirmed(String reason, Exception cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "This server cannot confirm what is latest: %s. Ask another, or name a version."
            .formatted(reason),
        cause);
  }
}
