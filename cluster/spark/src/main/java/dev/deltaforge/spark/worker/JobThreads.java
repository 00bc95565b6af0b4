package dev.deltaforge.spark.worker;

import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.watch.TaskThread;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.lang.reflect.UndeclaredThrowableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs a job's code beside Spark's thread. Spark kills an attempt, such as the loser of a
 * speculation, by an interrupt at any moment, which would cost the executor the job's classes.
 */
final class JobThreads {
  /** An attempt that was killed has this long to reach its next key, and stop there. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private static ExecutorService pool = newPool();

  private JobThreads() {}

  /** Runs an attempt to its end, or until it is given up through the consumer that it gets. */
  static <R> R attempt(Function<Consumer<RuntimeException>, R> attempt) {
    Work<R> work = new Work<>();
    work.start(() -> attempt.apply(work.result::completeExceptionally));
    boolean killed = false;
    try {
      while (true) {
        try {
          return killed
              ? work.result.get(GRACE.toMillis(), TimeUnit.MILLISECONDS)
              : work.result.get();
        } catch (InterruptedException e) {
          killed = true;
        } catch (TimeoutException e) {
          // It may be waiting for a disk or a peer.
          work.interrupt();
        } catch (ExecutionException e) {
          throw rethrow(e.getCause());
        }
      }
    } finally {
      if (killed) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Loads a job. That goes on if the caller is interrupted, since the next task needs it too. */
  static <R> R load(Supplier<R> load) {
    Work<R> work = new Work<>();
    work.start(load);
    try {
      return work.result.get();
    } catch (ExecutionException e) {
      throw rethrow(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "A task was interrupted. Nothing was published; run again.", e);
    }
  }

  private static final class Work<R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private Thread thread;

    void start(Supplier<R> work) {
      ClassLoader loader = Thread.currentThread().getContextClassLoader();
      execute(
          () -> {
            runsOn(Thread.currentThread());
            try (var unused = ContextLoader.set(loader)) {
              result.complete(work.get());
            } catch (Throwable e) {
              result.completeExceptionally(e);
            }
            runsOn(null);
            if (Thread.currentThread() instanceof TaskThread own && own.hasMetTaint()) {
              replaceThreads();
            }
          });
    }

    synchronized void interrupt() {
      if (thread != null) {
        thread.interrupt();
      }
    }

    private synchronized void runsOn(Thread current) {
      thread = current;
    }
  }

  private static synchronized void execute(Runnable work) {
    pool.execute(work);
  }

  private static synchronized void replaceThreads() {
    pool.shutdown();
    pool = newPool();
  }

  private static ExecutorService newPool() {
    return Executors.newCachedThreadPool(TaskThread::new);
  }

  private static RuntimeException rethrow(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException e ? e : new UndeclaredThrowableException(thrown);
  }
}
