package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.spark.host.Scratch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;
import scala.Tuple2;

/** The first of two hops: passes parcels on, in the order of their lanes. */
record Relay() implements Work<Void> {
  private static final long MEMORY_BYTES = 32 << 20;

  @Override
  public Iterator<Tuple2<Integer, byte[]>> run(
      Void none, Iterator<byte[]> parcels, TaskContext context) {
    return byLane(parcels, 0, context);
  }

  /**
   * Takes all the parcels, and returns them sorted. They last as long as the task.
   *
   * @param offset the partition for lane 0
   */
  static Iterator<Tuple2<Integer, byte[]>> byLane(
      Iterator<byte[]> parcels, int offset, TaskContext context) {
    Spool spool = new Spool(Scratch.current(), new AtomicLong(MEMORY_BYTES));
    context.addTaskCompletionListener((TaskCompletionListener) ended -> spool.close());
    Map<Integer, List<Block>> byLane = new TreeMap<>();
    parcels.forEachRemaining(
        parcel ->
            byLane
                .computeIfAbsent(Parcels.lane(parcel), lane -> new ArrayList<>())
                .add(spool.add(parcel)));
    return Parcels.read(byLane, lane -> offset + lane);
  }
}
