package dev.deltaforge.engine.local;

import dev.deltaforge.engine.watch.TaskThread;
import dev.deltaforge.store.io.Daemons;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A fixed number of threads, which are replaced when the job changes or is loaded afresh. Libraries
 * keep their objects in a {@link ThreadLocal}, so a thread that has run a job keeps that job from
 * being unloaded. Thread-safe.
 */
public final class TaskThreads implements Executor {
  private final int threads;
  private volatile ThreadPoolExecutor pool;
  private volatile boolean isClosed;
  private volatile boolean hasMetTaint;
  private String lastJob;

  TaskThreads(int threads) {
    this.threads = threads;
    pool = newPool();
  }

  /** Threads that are at work stay until a later call, so that there are never too many. */
  synchronized TaskThreads readyFor(String job) {
    if ((!job.equals(lastJob) || hasMetTaint) && !isBusy()) {
      replace();
      lastJob = job;
      hasMetTaint = false;
    }
    return this;
  }

  /** Goes on without a thread that is stuck. Those that are at work end with their tasks. */
  public synchronized void replace() {
    if (!isClosed) {
      List<Runnable> waiting = new ArrayList<>();
      pool.getQueue().drainTo(waiting);
      pool.shutdown();
      pool = newPool();
      waiting.forEach(Daemons.patient(task -> pool.execute(task))::execute);
    }
  }

  @Override
  public synchronized void execute(Runnable task) {
    pool.execute(
        () -> {
          task.run();
          if (Thread.currentThread() instanceof TaskThread own && own.hasMetTaint()) {
            hasMetTaint = true;
          }
        });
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
        TaskThread::new,
        (tooLate, closed) -> tooLate.run());
  }
}
