package dev.deltaforge.connect.deliver;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Daemons;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs a {@link WriteTask} on a worker for as long as it needs a core. One that only waits for its
 * target is handed back, since runs, deployments and other sinks wait for that core. No driver is
 * sure to heed an interrupt, so the writer has a thread of its own, which can be left behind.
 */
record WorkerTask(WriteTask task) implements Task<WorkerTask.Outcome> {
  private static final long POLL_MILLIS = 100;

  /** Polls are counted, and not the time, so that a pause of this process counts as one. */
  private static final int MOST_IDLE_POLLS = 80;

  private static final long LEAST_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Has no result if the task is handed back. */
  record Outcome(WriteTask.Result result) implements Serializable {}

  @Override
  public int shard() {
    return task.shard();
  }

  @Override
  public Outcome run(TaskContext context) {
    var isOver = new AtomicBoolean();
    Runnable checkWanted =
        () -> {
          if (isOver.get()) {
            throw new DeltaForgeException(ErrorCode.CANCELLED, "This writer has been replaced.");
          }
        };
    var writing = new FutureTask<>(() -> task.write(context.files(), checkWanted));
    Thread thread = Daemons.start("sink-writer", writing);
    try {
      return new Outcome(finishes(thread, context) ? resultOf(writing) : null);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The writer was interrupted.", e);
    } finally {
      isOver.set(true);
    }
  }

  private static boolean finishes(Thread thread, TaskContext context) throws InterruptedException {
    long counted = 0;
    int idlePolls = 0;
    while (thread.isAlive() && idlePolls++ < MOST_IDLE_POLLS) {
      context.checkWanted();
      thread.join(POLL_MILLIS);
      long used = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
      if (used - counted >= LEAST_WORK_NANOS) {
        counted = used;
        idlePolls = 0;
      }
    }
    return !thread.isAlive();
  }

  private static WriteTask.Result resultOf(Future<WriteTask.Result> writing)
      throws InterruptedException {
    try {
      return writing.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    }
  }
}
