package dev.deltaforge.spark.exchange;

import java.io.Serializable;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.TaskContext;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The first of two hops, made by a stage's tasks besides their own work. Say that stage 3 sends to
 * stage 5. The tasks of stage 4 then gather those parcels as a {@link Relay} would, and append them
 * to their own output, so that no Spark stage is needed for that.
 *
 * @param offset the partition of a task's output for lane 0, after all of its own
 */
record Transit(List<Route> routes, int offset) implements Serializable {
  static final Transit NONE = new Transit(List.of(), 0);

  /** Fetches all of a lane's share before it returns. */
  Iterator<Tuple2<Integer, byte[]>> gather(int lane, TaskContext context) {
    if (routes.isEmpty()) {
      return Collections.emptyIterator();
    }
    return Relay.byLane(
        CollectionConverters.asJava(Route.read(routes, lane, context)), offset, context);
  }
}
