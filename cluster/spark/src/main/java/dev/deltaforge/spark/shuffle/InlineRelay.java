package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.TaskContext;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The first of two hops, made by a stage's tasks besides their own work. Say that stage 3 sends to
 * stage 5. The tasks of stage 4 then gather those bundles as a {@link Relay} would, and append them
 * to their own output, so that no Spark stage is needed for that.
 *
 * @param offset the partition of a task's output for shard 0, after all of its own
 */
record InlineRelay(List<ShuffleRange> ranges, int offset) implements Serializable {
  static final InlineRelay NONE = new InlineRelay(List.of(), 0);

  /** Fetches all of a shard's share before it returns. */
  Iterator<Tuple2<Integer, byte[]>> gather(int shard, TaskContext context) {
    if (ranges.isEmpty()) {
      return Collections.emptyIterator();
    }
    return Relay.byShard(
        CollectionConverters.asJava(ShuffleRange.read(ranges, shard, context)), offset, context);
  }
}
