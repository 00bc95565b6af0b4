package dev.deltaforge.spark.shuffle;

import dev.deltaforge.engine.task.ShuffleBlock;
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

/** The first of two hops: passes bundles on, in the order of their shards. */
record Relay() implements TaskFunction<Void> {
  private static final long MEMORY_BYTES = 32 << 20;

  @Override
  public Iterator<Tuple2<Integer, byte[]>> run(
      Void none, Iterator<byte[]> bundles, TaskContext context) {
    return byShard(bundles, 0, context);
  }

  /**
   * Takes all the bundles, and returns them sorted. They last as long as the task.
   *
   * @param offset the partition for shard 0
   */
  static Iterator<Tuple2<Integer, byte[]>> byShard(
      Iterator<byte[]> bundles, int offset, TaskContext context) {
    Spool spool = new Spool(Scratch.current(), new AtomicLong(MEMORY_BYTES));
    context.addTaskCompletionListener((TaskCompletionListener) ended -> spool.close());
    Map<Integer, List<ShuffleBlock>> byShard = new TreeMap<>();
    bundles.forEachRemaining(
        bundle ->
            byShard
                .computeIfAbsent(Bundles.shard(bundle), shard -> new ArrayList<>())
                .add(spool.add(bundle)));
    return Bundles.read(byShard, shard -> offset + shard);
  }
}
