package dev.deltaforge.store.io;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads that do not keep a process alive. */
public final class Daemons {
  private static final int IDLE_SECONDS = 60;
  private static final int RETRY_MILLIS = 200;

  private Daemons() {}

  /** Returns a maker of threads with this name. */
  public static ThreadFactory named(String name) {
    return work -> {
      Thread thread = new Thread(work, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  public static Thread start(String name, Runnable work) {
    Thread thread = named(name).newThread(work);
    thread.start();
    return thread;
  }

  /** As {@link #start}, but {@linkplain #patient patiently}. */
  public static void startWhenPossible(String name, Runnable work) {
    patient(it -> start(name, it)).execute(work);
  }

  /**
   * Returns an executor that tries again in the background while no thread can be started. It is
   * for work that is already marked as under way, and that nobody would ask for again.
   */
  public static Executor patient(Executor threads) {
    return work -> {
      try {
        threads.execute(work);
      } catch (OutOfMemoryError noThread) {
        CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS, patient(threads))
            .execute(work);
      }
    };
  }

  /** Returns an executor whose caller does the work itself if no thread can be started. */
  public static Executor orHere(Executor threads) {
    return work -> {
      try {
        threads.execute(work);
      } catch (OutOfMemoryError noThread) {
        work.run();
      }
    };
  }

  /** Returns a pool of at most so many threads, which end when they have long been idle. */
  public static ExecutorService pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            named(name));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * As {@link #named}, for threads that a job's thread may start, and that must not keep its
   * classes in memory.
   */
  public static ThreadFactory detached(String name) {
    return work -> {
      Thread thread = new Thread(null, work, name, 0, /* inheritThreadLocals= */ false);
      thread.setContextClassLoader(Daemons.class.getClassLoader());
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Returns a {@link #detached} timer that forgets a task as soon as it is cancelled. */
  public static ScheduledThreadPoolExecutor timer(String name) {
    var timer = new ScheduledThreadPoolExecutor(1, detached(name));
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }
}
