package dev.deltaforge.spark.worker;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.shuffle.BundleWriter;
import dev.deltaforge.spark.shuffle.Bundles;
import dev.deltaforge.spark.shuffle.Checksummed;
import dev.deltaforge.spark.shuffle.HopChoices;
import dev.deltaforge.spark.shuffle.Routing;
import dev.deltaforge.spark.shuffle.Sent;
import dev.deltaforge.spark.shuffle.TaskFunction;
import dev.deltaforge.spark.shuffle.Traffic;
import dev.deltaforge.worker.link.Serialization;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.CollectionAccumulator;
import org.apache.spark.util.TaskCompletionListener;
import scala.Tuple2;

/**
 * Runs one attempt of an engine's task.
 *
 * <p>Spark retries whatever throws. So a failure that no retry would cure is reported as an outcome
 * instead, and the driver ends the workflow before any later stage can use what is missing.
 *
 * @param tasks how many the stage has
 * @param route the driver's {@linkplain dev.deltaforge.store.io.Storage#route way to the storage}
 */
public record StageFunction<R extends Serializable>(
    JobName job,
    int shards,
    List<Integer> sendsTo,
    int tasks,
    Routing routing,
    int tasksPerHeap,
    Reads reads,
    String route,
    FaultInjection faults,
    CollectionAccumulator<Checksummed<Outcome<R>>> outcomes)
    implements TaskFunction<Task<R>> {

  @Override
  public Iterator<Tuple2<Integer, byte[]>> run(
      Task<R> task, Iterator<byte[]> bundles, TaskContext spark) {
    long started = System.nanoTime();
    ExecutorResources resources = ExecutorResources.current();
    Spool sent = resources.spool();
    spark.addTaskCompletionListener((TaskCompletionListener) ended -> sent.close());
    List<ShuffleBlock> inbox = new ArrayList<>();
    try (Spool received = resources.spool()) {
      resources.storage().follow(route);
      inject(FaultInjection.Moment.BEFORE_WORK, spark);
      bundles.forEachRemaining(
          bundle -> Bundles.unpack(bundle, block -> inbox.add(received.add(block))));
      long inboxNanos = System.nanoTime() - started;
      record Ran<T>(T result, BundleWriter writer) {}
      var supervised = new SupervisedAttempt(resources.driver(), spark, outcomes.id(), task);
      Supplier<Ran<R>> attempt =
          () -> {
            BundleWriter empty = new BundleWriter(task.shard(), sendsTo, shards, sent);
            return new Ran<>(
                task.run(
                    new AttemptContext(
                        resources, reads, job, tasksPerHeap, inbox, empty, supervised, spark)),
                empty);
          };
      Ran<R> ran = supervised.run(attempt);
      BundleWriter writer = ran.writer();
      R result = ran.result();
      inject(FaultInjection.Moment.AFTER_WORK, spark);
      long workNanos = System.nanoTime() - started - inboxNanos;
      List<Traffic> destinations = writer.finish();
      BitSet twoHops = twoHops(task.shard(), destinations, resources.driver());
      outcomes.add(
          new Checksummed<>(
              new Outcome.Done<>(
                  task.shard(),
                  result,
                  writer.blocks(),
                  writer.counts(),
                  new Sent(destinations, twoHops),
                  spark.taskAttemptId(),
                  new AttemptLog.Times(
                      0, inboxNanos, workNanos, 0, AttemptLog.Times.bytesOf(inbox)))));
      return writer.bundles(twoHops);
    } catch (DeltaForgeException e) {
      // To kill an attempt, Spark interrupts it, and what it throws then means nothing.
      SparkCalls.endIfKilled(spark);
      DeltaForgeException failure = (DeltaForgeException) Serialization.portable(e);
      if (failure.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
        throw failure;
      }
      outcomes.add(new Checksummed<>(new Outcome.Failed<>(task.shard(), inbox.size(), failure)));
      return Collections.emptyIterator();
    }
  }

  /** The same attempts of an application are hit each time. */
  private void inject(FaultInjection.Moment moment, TaskContext spark) {
    long seed =
        Hashing.komihash5_0()
            .hashStream()
            .putInt(spark.stageId())
            .putInt(spark.stageAttemptNumber())
            .putInt(spark.partitionId())
            .putInt(spark.attemptNumber())
            .getAsLong();
    faults.inject(moment, seed, spark.attemptNumber() == 0, () -> SparkCalls.endIfKilled(spark));
  }

  private BitSet twoHops(int shard, List<Traffic> destinations, PluginContext driver) {
    if (destinations.isEmpty() || !routing.allowsTwoHops(tasks)) {
      return new BitSet();
    }
    BitSet wish = routing.twoHops(destinations, tasks, shards);
    return SparkCalls.ask(
        driver, new HopChoices.Proposal(outcomes.id(), shard, wish), BitSet.class);
  }
}
