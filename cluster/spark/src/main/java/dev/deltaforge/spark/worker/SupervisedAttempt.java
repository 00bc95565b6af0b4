package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.watch.CrashReporter;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.worker.task.CallPermit;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.MapAttempts.Instructions;
import dev.deltaforge.worker.task.MapReporter;
import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.TaskCompletionListener;
import org.slf4j.LoggerFactory;

/**
 * Runs one attempt under {@link TaskSupervisor}. It is the executor's end of {@link MapAttempts}.
 */
final class SupervisedAttempt {

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** The attempt that it waits for may only be on a slow machine. */
  private static final int MOST_PAUSES = 100;

  private final PluginContext driver;
  private final TaskContext spark;
  private final Task<?> task;
  private final MapAttempts.Id id;
  private long leaseEndNanos = System.nanoTime();

  /** All attempts of a task must be given the same {@code stage}. */
  SupervisedAttempt(PluginContext driver, TaskContext spark, long stage, Task<?> task) {
    this.driver = driver;
    this.spark = spark;
    this.task = task;
    var taskId = new MapAttempts.TaskId(stage, task.shard());
    id = new MapAttempts.Id(taskId, spark.taskAttemptId(), driver.executorID());
  }

  <R> R run(Supplier<R> attempt) {
    if (task.hasExternalEffects()) {
      awaitLease();
    }
    if (!task.mapsRecords()) {
      return supervised(null, attempt);
    }
    boolean succeeded = false;
    try {
      Instructions instructions = awaitInstructions();
      if (instructions.culprit() != null) {
        throw new PoisonRecordException(List.of(instructions.culprit()), null);
      }
      R result = supervised(instructions, attempt);
      succeeded = true;
      return result;
    } finally {
      tell(new MapAttempts.Ends(id, succeeded));
    }
  }

  private <R> R supervised(Instructions instructions, Supplier<R> attempt) {
    Function<Consumer<RuntimeException>, R> work =
        giveUp ->
            MapReporter.run(
                instructions,
                range -> ask(new MapAttempts.Maps(id, range)),
                reporter -> supervisor(reporter, giveUp),
                attempt);
    return task.runsJobCode() ? JobThreads.attempt(work) : work.apply(never -> {});
  }

  private TaskSupervisor supervisor(
      CrashReporter crashReporter, Consumer<RuntimeException> giveUp) {
    return new TaskSupervisor(
        WorkerPlugin.recordBudget(driver.conf()),
        () -> SparkCalls.endIfKilled(spark),
        crashReporter,
        giveUp);
  }

  private void awaitLease() {
    spark.addTaskCompletionListener(
        (TaskCompletionListener) ended -> tell(new CallLease.Release(id, !ended.isFailed())));
    while (!SparkCalls.ask(driver, new CallLease.Request(id), Boolean.class)) {
      pause();
    }
  }

  /**
   * Executors outlive a frozen leader, whose successor waits only for a {@link CallPermit} to
   * lapse. So calls pause unless the driver has confirmed the lease since then. No answer is lost
   * by that.
   */
  synchronized boolean mayCall() {
    long asked = System.nanoTime();
    try {
      if (asked - leaseEndNanos >= 0
          && SparkCalls.ask(driver, new CallLease.Request(id), Boolean.class)) {
        leaseEndNanos = asked + CallPermit.LIFE.toNanos();
      }
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(SupervisedAttempt.class).debug("The calls wait for the driver", e);
    }
    return System.nanoTime() - leaseEndNanos < 0;
  }

  private void pause() {
    LockSupport.parkNanos(PAUSE.toNanos());
    SparkCalls.endIfKilled(spark);
  }

  private Instructions awaitInstructions() {
    for (int pauses = 0; ; pauses++) {
      Instructions instructions = ask(new MapAttempts.Begins(id));
      if (!instructions.waits() || pauses == MOST_PAUSES) {
        return instructions;
      }
      // Two attempts that wait must not wait for each other.
      ask(new MapAttempts.Ends(id, false));
      pause();
    }
  }

  /** Returns once the driver has it. Only {@code Begins} has an answer. */
  private Instructions ask(MapAttempts.Report report) {
    return SparkCalls.ask(driver, report, Instructions.class);
  }

  private void tell(Serializable end) {
    try {
      driver.send(end);
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(SupervisedAttempt.class).debug("The driver did not hear the end", e);
    }
  }
}
