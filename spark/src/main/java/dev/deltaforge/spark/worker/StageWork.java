package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.spark.exchange.HopChoices;
import dev.deltaforge.spark.exchange.Outbox;
import dev.deltaforge.spark.exchange.Parcels;
import dev.deltaforge.spark.exchange.Routing;
import dev.deltaforge.spark.exchange.Sent;
import dev.deltaforge.spark.exchange.Traffic;
import dev.deltaforge.spark.exchange.Work;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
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
 */
public record StageWork<R extends Serializable>(
    JobName job,
    int lanes,
    List<Integer> sendsTo,
    int tasks,
    Routing routing,
    int tasksPerHeap,
    Reads reads,
    Faults faults,
    CollectionAccumulator<Outcome<R>> outcomes)
    implements Work<Task<R>> {

  @Override
  public Iterator<Tuple2<Integer, byte[]>> run(
      Task<R> task, Iterator<byte[]> parcels, TaskContext spark) {
    Site site = Site.current();
    Spool sent = site.spool();
    spark.addTaskCompletionListener((TaskCompletionListener) ended -> sent.close());
    try (Spool received = site.spool()) {
      faults.strike(Faults.Moment.BEFORE_WORK, spark);
      List<Block> inbox = new ArrayList<>();
      parcels.forEachRemaining(
          parcel -> Parcels.unpack(parcel, block -> inbox.add(received.add(block))));
      record Ran<T>(T result, Outbox outbox) {}
      Supplier<Ran<R>> attempt =
          () -> {
            Outbox empty = new Outbox(task.lane(), sendsTo, lanes, sent);
            return new Ran<>(
                task.run(new Attempt(site, reads, job, tasksPerHeap, inbox, empty, spark)), empty);
          };
      Ran<R> ran = new SupervisedAttempt(site.driver(), spark, outcomes.id(), task).run(attempt);
      Outbox outbox = ran.outbox();
      R result = ran.result();
      faults.strike(Faults.Moment.AFTER_WORK, spark);
      List<Traffic> trays = outbox.finish(routing.driverBytesOfEach(tasks));
      BitSet twoHops = twoHops(task.lane(), trays, site.driver());
      outcomes.add(
          new Outcome.Done<>(task.lane(), result, outbox.blocks(), new Sent(trays, twoHops)));
      return outbox.parcels(twoHops);
    } catch (DeltaForgeException e) {
      // To kill an attempt, Spark interrupts it, and what it throws then means nothing.
      SparkCalls.endIfKilled(spark);
      DeltaForgeException failure = ForeignCause.replacedIn(e);
      if (failure.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
        throw failure;
      }
      outcomes.add(new Outcome.Failed<>(failure));
      return Collections.emptyIterator();
    }
  }

  private BitSet twoHops(int lane, List<Traffic> trays, PluginContext driver) {
    if (trays.isEmpty() || !routing.allowsTwoHops(tasks)) {
      return new BitSet();
    }
    BitSet wish = routing.twoHops(trays, tasks, lanes);
    return SparkCalls.ask(driver, new HopChoices.Proposal(outcomes.id(), lane, wish), BitSet.class);
  }
}
