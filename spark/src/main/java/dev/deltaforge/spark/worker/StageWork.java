package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.shuffle.BundleWriter;
import dev.deltaforge.spark.shuffle.Bundles;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * What the tasks of one stage share, and how an executor runs an attempt of one.
 *
 * @param id is the same for all attempts of the stage's tasks, and unique in the application
 * @param route the driver's {@linkplain dev.deltaforge.store.io.Storage#route way to the storage}
 */
public record StageWork(
    long id,
    JobName job,
    int shards,
    List<Integer> sendsTo,
    int tasksPerHeap,
    Reads reads,
    String route,
    FaultInjection faults)
    implements Serializable {
  private record Ran<R>(R result, BundleWriter writer) {}

  StageWork withHalfTheMemory() {
    return new StageWork(id, job, shards, sendsTo, 2 * tasksPerHeap, reads, route, faults);
  }

  /** Returns the same work, for tasks that only warm an executor up. */
  public StageWork discardingWrites() {
    return new StageWork(
        id, job, shards, sendsTo, tasksPerHeap, Reads.CACHED_WITHOUT_WRITES, route, faults);
  }

  /**
   * Runs an attempt on the bundles that it was sent. It throws only what a retry might cure.
   *
   * @param sent takes the bundles that the attempt sends
   * @param finish makes the outcome from the attempt's result and from what it sent
   */
  <R extends Serializable> Outcome<R> run(
      Task<R> task,
      Iterator<byte[]> bundles,
      Attempt attempt,
      Spool sent,
      BiFunction<R, BundleWriter, Outcome<R>> finish) {
    ExecutorResources resources = ExecutorResources.current();
    List<ShuffleBlock> inbox = new ArrayList<>();
    try (Spool received = resources.spool()) {
      resources.storage().follow(route);
      faults.inject(FaultInjection.Moment.BEFORE_WORK, attempt);
      bundles.forEachRemaining(
          bundle -> Bundles.unpack(bundle, block -> inbox.add(received.add(block))));
      Supplier<Ran<R>> work =
          () -> {
            BundleWriter empty = new BundleWriter(task.shard(), sendsTo, shards, sent);
            return new Ran<>(
                task.run(
                    new AttemptContext(resources, reads, job, tasksPerHeap, inbox, empty, attempt)),
                empty);
          };
      Ran<R> ran = new SupervisedAttempt(resources.driver(), attempt, id, task).run(work);
      faults.inject(FaultInjection.Moment.AFTER_WORK, attempt);
      return finish.apply(ran.result(), ran.writer());
    } catch (DeltaForgeException e) {
      // An attempt is killed by an interrupt, and what it throws then means nothing.
      attempt.endIfKilled();
      DeltaForgeException failure = ForeignCause.replacedIn(e);
      if (failure.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
        throw failure;
      }
      return new Outcome.Failed<>(task.shard(), inbox.size(), failure);
    }
  }
}
