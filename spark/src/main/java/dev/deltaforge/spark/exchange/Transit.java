package dev.deltaforge.spark.exchange;

import dev.deltaforge.spark.fetch.Fetching;
import java.io.Serializable;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.TaskContext;

/**
 * The first of two hops, made by a stage's tasks besides their own work. Say that stage 3 sends to
 * stage 5. The tasks of stage 4 then gather those parcels as a {@link Relay} would, and append them
 * to their own output, so that no Spark stage is needed for that.
 *
 * @param tray where in a task's output the parcels go, after all of its own
 */
record Transit(List<Route> routes, int tray) implements Serializable {
  static final Transit NONE = new Transit(List.of(), 0);

  /** Fetches all of a lane's share before it returns. */
  Iterator<byte[]> gather(int lane, TaskContext context) {
    if (routes.isEmpty()) {
      return Collections.emptyIterator();
    }
    Iterator<byte[]> fetched = Fetching.current().read(Route.blocksOf(routes, lane), context);
    return Relay.byLane(fetched, parcel -> Parcels.moveTo(tray, parcel), context);
  }
}
