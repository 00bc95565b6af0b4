package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.watch.CrashReporter;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.spark.worker.MapAttempts.Instructions;
import dev.deltaforge.spark.worker.MapAttempts.Range;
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
final class SupervisedAttempt implements CrashReporter {
  /** A range grows by a record for every so many before it: a million take 1,300 reports. */
  private static final int RANGE_GROWTH = 128;

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** The attempt that it waits for may only be on a slow machine. */
  private static final int MOST_PAUSES = 100;

  private final PluginContext driver;
  private final TaskContext spark;
  private final Task<?> task;
  private final MapAttempts.Id id;
  private Range suspects = Range.NONE;
  private boolean heapHadRoom;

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
      return supervised(null, supervisor -> supervisor.run(attempt));
    }
    boolean succeeded = false;
    try {
      Instructions instructions = awaitInstructions();
      if (instructions.culprit() != null) {
        throw new PoisonRecordException(List.of(instructions.culprit()), null);
      }
      suspects = instructions.suspects();
      R result =
          supervised(
              instructions.reports() ? this : null,
              supervisor ->
                  suspects.equals(Range.NONE)
                      ? supervisor.run(attempt)
                      : supervisor.runIsolated(attempt));
      succeeded = true;
      return result;
    } finally {
      tell(new MapAttempts.Ends(id, succeeded));
    }
  }

  @Override
  public long beforeRecord(long number, FailedRecord record) {
    if (suspects.contains(number)) {
      heapHadRoom = number == suspects.from() ? Heap.hasRoom() : heapHadRoom;
      return report(new Range(number, number + 1, heapHadRoom ? record : null));
    }
    long to = number + 1 + number / RANGE_GROWTH;
    return report(
        new Range(number, number < suspects.from() ? Math.min(to, suspects.from()) : to, null));
  }

  @Override
  public void outsideRecords() {
    report(Range.NONE);
  }

  private <R> R supervised(CrashReporter crashReporter, Function<TaskSupervisor, R> work) {
    return task.runsJobCode()
        ? JobThreads.attempt(giveUp -> work.apply(supervisor(crashReporter, giveUp)))
        : work.apply(supervisor(crashReporter, never -> {}));
  }

  private TaskSupervisor supervisor(
      CrashReporter crashReporter, Consumer<RuntimeException> giveUp) {
    long budgetMillis =
        driver
            .conf()
            .getTimeAsMs(
                WorkerPlugin.RECORD_BUDGET, TaskSupervisor.DEFAULT_RECORD_BUDGET.toMillis() + "ms");
    return new TaskSupervisor(
        Duration.ofMillis(budgetMillis),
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

  private long report(Range range) {
    ask(new MapAttempts.Maps(id, range));
    return range.to();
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
