package dev.deltaforge.formats.parse;

import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.engine.watch.TaskThread;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Daemons;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The threads that run a job's input checks, while the caller waits. A check may leave its objects
 * in a {@link ThreadLocal}, which would keep a retired job loaded for as long as a server's own
 * threads live. These are replaced when the jobs change.
 */
public final class CheckThreads {
  private static final long IDLE_SECONDS = 10;

  // All are guarded by the class.
  private static ExecutorService pool = newPool();
  private static WeakReference<ClassLoader> lastJob = new WeakReference<>(null);
  private static WeakReference<ClassLoader> lastOther = new WeakReference<>(null);

  private CheckThreads() {}

  /**
   * Does work that runs the checks of a job and of a second one, which may be null. The work is
   * given what lets the caller go on with a result, should the work's thread never return.
   */
  public static <T> T call(ClassLoader job, ClassLoader other, Function<Consumer<T>, T> work) {
    if (Thread.currentThread() instanceof TaskThread) {
      // Only its runner can go on without it.
      TaskMonitor task = TaskMonitor.current();
      return work.apply(result -> task.giveUp(neverReturned()));
    }
    CompletableFuture<T> instead = new CompletableFuture<>();
    ClassLoader callers = Thread.currentThread().getContextClassLoader();
    Supplier<T> asCaller =
        () -> {
          try (var unused = ContextLoader.set(callers)) {
            return work.apply(instead::complete);
          }
        };
    return HelperThreads.join(
            List.of(start(job, other, asCaller).applyToEither(instead, result -> result)))
        .get(0);
  }

  private static DeltaForgeException neverReturned() {
    return new BatchRefusedException(
        ErrorCode.BAD_INPUT,
        """
        The job's check of a line has not returned, and cannot be stopped. None of the batch was \
        accepted. If the check waits for a service, send the batch under a new id once that is back.""");
  }

  private static synchronized <T> CompletableFuture<T> start(
      ClassLoader job, ClassLoader other, Supplier<T> work) {
    if (!lastJob.refersTo(job) || !lastOther.refersTo(other)) {
      pool.shutdown();
      pool = newPool();
      lastJob = new WeakReference<>(job);
      lastOther = new WeakReference<>(other);
    }
    return CompletableFuture.supplyAsync(work, pool);
  }

  private static ExecutorService newPool() {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        IDLE_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        Daemons.named("input-checks"));
  }
}
