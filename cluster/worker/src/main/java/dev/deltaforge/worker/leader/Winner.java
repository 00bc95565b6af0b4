package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.worker.task.Routes;
import java.util.BitSet;
import java.util.List;

/** An attempt that counts, and the workers that should hold its pieces. For one thread. */
final class Winner {
  private final int shard;
  private final Messages.Done done;
  private final Connection maker;
  private final Routes<Connection> routes;
  private final BitSet relayedGroups = new BitSet();
  private List<Connection> readers;

  Winner(Try attempt) {
    shard = attempt.task.shard();
    done = attempt.done;
    maker = attempt.worker;
    routes = attempt.routes;
  }

  int shard() {
    return shard;
  }

  Messages.Done done() {
    return done;
  }

  Connection maker() {
    return maker;
  }

  Routes<Connection> routes() {
    return routes;
  }

  /** Notes that a group's relay has been told to pass its pieces on to these workers, by shard. */
  void noteRelayed(int group, List<Connection> to) {
    relayedGroups.set(group);
    readers = to;
  }

  /** Returns whether its relay has been told to pass a shard's pieces on to this worker. */
  boolean wasRelayed(int toShard, Connection to) {
    return toShard != shard
        && relayedGroups.get(routes.groupOf(toShard))
        && readers.get(toShard) == to;
  }
}
