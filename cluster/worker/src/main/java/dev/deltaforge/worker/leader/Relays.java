package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.task.Messages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts the grid's second hop while a stage still runs. The tasks of one column of the {@link
 * Grid} share their relays, which pass on their pieces once all of them have a winner. So there are
 * no more parcels than after the stage's end, and most are there by then. For the workflow's
 * thread.
 */
final class Relays {
  private final long workflow;
  private final Grid grid;
  private final Map<Integer, Integer> tasksByColumn = new HashMap<>();
  private final Map<Integer, List<Winner>> winnersByColumn = new HashMap<>();

  Relays(long workflow, Stage<?> stage, Grid grid) {
    this.workflow = workflow;
    this.grid = grid;
    stage
        .tasks()
        .forEach(task -> tasksByColumn.merge(grid.columnOf(task.shard()), 1, Integer::sum));
  }

  void won(Winner winner) {
    int column = grid.columnOf(winner.shard());
    List<Winner> winners = winnersByColumn.computeIfAbsent(column, first -> new ArrayList<>());
    winners.add(winner);
    if (winners.size() == tasksByColumn.get(column)) {
      winners.removeIf(it -> it.routes().places().size() != grid.groups);
      for (int group = 0; group < grid.groups; group++) {
        passOn(winners, group);
      }
    }
  }

  private void passOn(List<Winner> winners, int group) {
    int first = grid.firstOf(group);
    int end = grid.firstOf(group + 1);
    Map<Connection, List<Messages.Sender>> byRelay = new HashMap<>();
    for (Winner winner : winners) {
      Connection relay = winner.routes().places().get(group);
      if (relay != null && reaches(winner, first, end)) {
        winner.noteRelayed(group, grid.hosts);
        byRelay
            .computeIfAbsent(relay, any -> new ArrayList<>())
            .add(new Messages.Sender(winner.done().attempt(), winner.shard()));
      }
    }
    byRelay.forEach(
        (relay, senders) -> {
          List<Address> to = new ArrayList<>();
          grid.hosts.subList(first, end).forEach(it -> to.add(it == relay ? null : it.address()));
          relay.link().send(new Messages.Relay(workflow, senders, first, to));
        });
  }

  private static boolean reaches(Winner winner, int first, int end) {
    for (BitSet shards : winner.done().reached().values()) {
      int next = shards.nextSetBit(first);
      next = next == winner.shard() ? shards.nextSetBit(next + 1) : next;
      if (0 <= next && next < end) {
        return true;
      }
    }
    return false;
  }
}
