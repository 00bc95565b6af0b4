package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.worker.task.Routes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts the grid's second hop while a stage still runs. The tasks of one {@linkplain
 * Routes#columnOf column} share their relays, which pass on their pieces once all of them have a
 * winner. So there are no more parcels than after the stage's end, and most are there by then. For
 * the workflow's thread.
 */
final class Relays {
  private final long workflow;
  private final List<Connection> readers;
  private final int groups;
  private final Map<Integer, Integer> tasksByColumn = new HashMap<>();
  private final Map<Integer, List<Winner>> winnersByColumn = new HashMap<>();

  /** {@code readers} has the worker that is expected to run each shard's next task. */
  Relays(long workflow, Stage<?> stage, List<Connection> readers, int groups) {
    this.workflow = workflow;
    this.readers = readers;
    this.groups = groups;
    stage.tasks().forEach(task -> tasksByColumn.merge(columnOf(task.shard()), 1, Integer::sum));
  }

  void won(Winner winner) {
    int column = columnOf(winner.shard());
    List<Winner> winners = winnersByColumn.computeIfAbsent(column, first -> new ArrayList<>());
    winners.add(winner);
    if (winners.size() == tasksByColumn.get(column)) {
      winners.removeIf(it -> it.routes().places().size() != groups);
      for (int group = 0; group < groups; group++) {
        passOn(winners, group);
      }
    }
  }

  private void passOn(List<Winner> winners, int group) {
    int first = Shards.first(group, groups, readers.size());
    int end = Shards.first(group + 1, groups, readers.size());
    Map<Connection, List<Messages.Sender>> byRelay = new HashMap<>();
    for (Winner winner : winners) {
      Connection relay = winner.routes().places().get(group);
      if (relay != null && reaches(winner, first, end)) {
        winner.noteRelayed(group, readers);
        byRelay
            .computeIfAbsent(relay, any -> new ArrayList<>())
            .add(new Messages.Sender(winner.done().attempt(), winner.shard()));
      }
    }
    byRelay.forEach(
        (relay, senders) -> {
          List<Address> to = new ArrayList<>();
          readers.subList(first, end).forEach(it -> to.add(it == relay ? null : it.address()));
          relay.link().send(new Messages.Relay(workflow, senders, first, to));
        });
  }

  private static boolean reaches(Winner winner, int first, int end) {
    for (BitSet shards : winner.done().reached().values()) {
      int next = shards.nextSetBit(first);
      if (0 <= next && next < end) {
        return true;
      }
    }
    return false;
  }

  private int columnOf(int shard) {
    return Routes.columnOf(shard, groups, readers.size());
  }
}
