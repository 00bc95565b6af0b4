package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.worker.task.Routes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the {@link Routes} of a stage's attempts. Among many workers, the shards are also cut
 * into <em>columns</em>, whose tasks push to the same relay in each group. A column's tasks are of
 * one zone, and its relays of others, so that a lost zone takes only one place of any piece.
 */
final class Grid {
  /** The worker that is expected to run each shard's task, and its next one. */
  final List<Connection> hosts;

  final int groups;
  private final Crew crew;
  private final int columns;
  private final int[] columnByShard;
  private final List<String> zones;
  private final boolean hasZones;

  /** The shards of each group, by their owners' zones. So the links seldom change. */
  private final List<List<Integer>> members = new ArrayList<>();

  Grid(Crew crew, List<Connection> hosts) {
    this.crew = crew;
    this.hosts = hosts;
    int shards = hosts.size();
    boolean isWide = new HashSet<>(hosts).size() > crew.gridAbove();
    groups = isWide ? (int) Math.ceil(Math.sqrt(shards)) : shards;
    columns = shards / groups;
    zones = hosts.stream().map(crew::zoneOf).toList();
    hasZones = new HashSet<>(zones).size() > 1;

    List<String> ofOwners =
        IntStream.range(0, shards).mapToObj(it -> crew.zoneOf(crew.pair(it).get(0))).toList();
    List<Integer> byZone =
        IntStream.range(0, shards).boxed().sorted(Comparator.comparing(ofOwners::get)).toList();
    IntStream.range(0, groups).forEach(group -> members.add(new ArrayList<>()));
    columnByShard = new int[shards];
    for (int rank = 0; rank < shards; rank++) {
      int shard = byZone.get(rank);
      columnByShard[shard] = rank * columns / shards;
      members.get(shard * groups / shards).add(shard);
    }
  }

  boolean hasTwoHops() {
    return groups < hosts.size();
  }

  int columnOf(int shard) {
    return columnByShard[shard];
  }

  int firstOf(int group) {
    return Shards.first(group, groups, hosts.size());
  }

  /** What the maker would push to itself goes to its partner, which may be null. */
  Routes<Connection> routes(int shard, Connection maker, Connection partner) {
    String zone = crew.zoneOf(maker);
    List<Connection> places = new ArrayList<>(groups);
    for (List<Integer> group : members) {
      // Half a turn away from the column's own zone.
      int usual = columnOf(shard) * group.size() / columns + group.size() / 2;
      int relay = group.get(usual % group.size());
      for (int step = 1;
          hasZones && zones.get(relay).equals(zone) && step <= group.size();
          step++) {
        relay = group.get((usual + step) % group.size());
      }
      places.add(hosts.get(relay) == maker ? partner : hosts.get(relay));
    }
    return new Routes<>(places, hosts.size());
  }
}
