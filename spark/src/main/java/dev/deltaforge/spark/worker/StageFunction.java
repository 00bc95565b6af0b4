package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.spark.shuffle.Checksummed;
import dev.deltaforge.spark.shuffle.HopChoices;
import dev.deltaforge.spark.shuffle.Routing;
import dev.deltaforge.spark.shuffle.Sent;
import dev.deltaforge.spark.shuffle.TaskFunction;
import dev.deltaforge.spark.shuffle.Traffic;
import java.io.Serializable;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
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
public record StageFunction<R extends Serializable>(
    StageWork work,
    int tasks,
    Routing routing,
    CollectionAccumulator<Checksummed<Outcome<R>>> outcomes)
    implements TaskFunction<Task<R>> {

  @Override
  public Iterator<Tuple2<Integer, byte[]>> run(
      Task<R> task, Iterator<byte[]> bundles, TaskContext spark) {
    ExecutorResources resources = ExecutorResources.current();
    Spool sent = resources.spool();
    spark.addTaskCompletionListener((TaskCompletionListener) ended -> sent.close());
    AtomicReference<Iterator<Tuple2<Integer, byte[]>>> output =
        new AtomicReference<>(Collections.emptyIterator());
    Outcome<R> outcome =
        work.run(
            task,
            bundles,
            Attempt.of(spark),
            sent,
            (result, writer) -> {
              List<Traffic> destinations = writer.finish(routing.driverBytesOfEach(tasks));
              BitSet twoHops = twoHops(task.shard(), destinations, resources.driver());
              output.set(writer.bundles(twoHops));
              return new Outcome.Done<>(
                  task.shard(),
                  result,
                  writer.blocks(),
                  writer.counts(),
                  new Sent(destinations, twoHops));
            });
    outcomes.add(new Checksummed<>(outcome));
    return output.get();
  }

  private BitSet twoHops(int shard, List<Traffic> destinations, PluginContext driver) {
    if (destinations.isEmpty() || !routing.allowsTwoHops(tasks)) {
      return new BitSet();
    }
    BitSet wish = routing.twoHops(destinations, tasks, work.shards());
    return SparkCalls.ask(
        driver, new HopChoices.Proposal(outcomes.id(), shard, wish), BitSet.class);
  }
}
