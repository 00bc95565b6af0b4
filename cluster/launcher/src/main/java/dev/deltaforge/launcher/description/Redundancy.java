package dev.deltaforge.launcher.description;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Refuses a cluster that could not spare any one machine, or any one zone. */
public final class Redundancy {
  private Redundancy() {}

  /** Returns why {@link #require} refuses a description, if it does. */
  public static Optional<String> lackIn(Description description) {
    try {
      check(description);
      return Optional.empty();
    } catch (DeltaForgeException refused) {
      return Optional.of(refused.getMessage());
    }
  }

  public static void require(Description description) {
    Optional<String> lack = lackIn(description);
    if (lack.isPresent()) {
      throw refusal(lack.get() + " Nothing was started.");
    }
  }

  private static void check(Description description) {
    Topology topology = new Topology(description);
    int replicas =
        description.settings().getOrDefault("dfs.replication", "").matches("[12]")
            ? Integer.parseInt(description.settings().get("dfs.replication"))
            : Topology.REPLICAS;
    requireSpareMachines(topology, replicas);
    if (topology.hasSeveralZones()) {
      requireSpareZones(topology, replicas);
    } else if (topology.zoneByHost().isEmpty()
        && !topology.isOnLoopback()
        && topology.of(Role.DATANODE).size() > Topology.MOST_OF_A_SMALL_CLUSTER) {
      throw refusal(
          """
          Over %d workers need zones, or one rack's loss takes all replicas of some files. Give \
          NAME = "HOSTS" for each under [zones], or --zone NAME=HOSTS to 'cluster new'. If there \
          are none, put all hosts in one zone."""
              .formatted(Topology.MOST_OF_A_SMALL_CLUSTER));
    }
  }

  /** A cluster on one machine is for trials, so there each daemon counts as a machine. */
  private static void requireSpareMachines(Topology topology, int replicas) {
    boolean isOneMachine =
        topology.isOnLoopback()
            || topology.all().stream().map(Daemon::host).distinct().count() == 1;
    Function<Daemon, String> machine =
        isOneMachine ? Daemon::name : daemon -> daemon.host().toLowerCase(Locale.ROOT);
    int machines = count(topology, Role.DATANODE, machine).size();
    if (topology.hasHdfs() && machines <= replicas) {
      throw refusal(
          """
          Every write needs %d DataNodes, and only %d workers have one, so the cluster cannot \
          spare any. Give it at least %d workers, each listed once."""
              .formatted(replicas, machines, replicas + 1));
    }
    for (Role role : List.of(Role.ZOOKEEPER, Role.JOURNAL, Role.NAMENODE, Role.MASTER)) {
      count(topology, role, machine)
          .forEach(
              (host, daemons) -> {
                if (daemons > 1) {
                  throw refusal(
                      "%s is listed twice for '%s', so its loss could stop the cluster. List it once."
                          .formatted(host, role));
                }
              });
    }
  }

  private static void requireSpareZones(Topology topology, int replicas) {
    for (Role role : Role.values()) {
      int all = topology.of(role).size();
      int needed =
          switch (role) {
            case ZOOKEEPER, JOURNAL -> all / 2 + 1;
            case DATANODE -> replicas;
            case NAMENODE, MASTER, SERVER, WORKER -> 1;
            default -> 0;
          };
      count(topology, role, daemon -> topology.zoneByHost().get(daemon.host()))
          .forEach(
              (zone, daemons) -> {
                if (all - daemons < needed) {
                  throw refusal(
                      """
                      Without the zone %s, only %d hosts of '%s' would be left, and the cluster \
                      needs %d. Spread them over at least three zones."""
                          .formatted(zone, all - daemons, role, needed));
                }
              });
    }
  }

  private static Map<String, Long> count(
      Topology topology, Role role, Function<Daemon, String> place) {
    return topology.of(role).stream().collect(groupingBy(place, TreeMap::new, counting()));
  }

  private static DeltaForgeException refusal(String why) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, why);
  }
}
