package dev.deltaforge.engine.local;

import dev.deltaforge.engine.job.JobCode;
import java.lang.ref.WeakReference;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A fixed number of threads, which are replaced when the job changes. Libraries keep their objects
 * in a {@link ThreadLocal}, so a thread that has run a job keeps that job from being unloaded.
 */
final class TaskThreads implements Executor {
  private final int threads;
  private volatile ThreadPoolExecutor pool;
  private volatile boolean isClosed;
  private WeakReference<ClassLoader> lastJob = new WeakReference<>(null);

  TaskThreads(int threads) {
    this.threads = threads;
    pool = newPool();
  }

  /** Threads that are at work stay until a later call, so that there are never too many. */
  synchronized TaskThreads readyFor(JobCode job) {
    ClassLoader loader = job.graph() == null ? null : job.graph().loader();
    if (!lastJob.refersTo(loader) && !isBusy() && !isClosed) {
      pool.shutdown();
      pool = newPool();
      lastJob = new WeakReference<>(loader);
    }
    return this;
  }

  @Override
  public synchronized void execute(Runnable task) {
    pool.execute(task);
  }

  boolean isBusy() {
    return pool.getActiveCount() > 0 || !pool.getQueue().isEmpty();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Tasks that have not begun, or come later, are still run: they fail at once, and say why. */
  synchronized void close() {
    isClosed = true;
    pool.shutdownNow().forEach(Runnable::run);
  }

  private ThreadPoolExecutor newPool() {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        TaskThreads::daemon,
        (tooLate, closed) -> tooLate.run());
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "deltaforge-task");
    thread.setDaemon(true);
    return thread;
  }
}
