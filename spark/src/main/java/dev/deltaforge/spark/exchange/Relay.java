package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;

/** The first of two hops: passes parcels on, in the order of their lanes. */
record Relay() implements Work<Void> {
  private static final long MEMORY_BYTES = 32 << 20;

  @Override
  public Iterator<byte[]> run(Void none, Iterator<byte[]> parcels, TaskContext context) {
    return byLane(parcels, UnaryOperator.identity(), context);
  }

  /**
   * Takes all the parcels, and returns them relabelled and sorted. They last as long as the task.
   */
  static Iterator<byte[]> byLane(
      Iterator<byte[]> parcels, UnaryOperator<byte[]> relabel, TaskContext context) {
    Path scratch = SparkEnv.get().blockManager().diskBlockManager().localDirs()[0].toPath();
    Spool spool = new Spool(scratch, new AtomicLong(MEMORY_BYTES));
    context.addTaskCompletionListener((TaskCompletionListener) ended -> spool.close());
    Map<Integer, List<Block>> byLane = new TreeMap<>();
    parcels.forEachRemaining(
        parcel ->
            byLane
                .computeIfAbsent(Parcels.lane(parcel), lane -> new ArrayList<>())
                .add(spool.add(relabel.apply(parcel))));
    return Parcels.read(byLane.values());
  }
}
