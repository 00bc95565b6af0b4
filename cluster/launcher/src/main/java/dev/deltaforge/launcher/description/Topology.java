package dev.deltaforge.launcher.description;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The daemons that a description calls for.
 *
 * <p>Invariant: adding hosts at the end of a list changes no other daemon's name or ports, so
 * workers can join a running cluster. A retired host stays in its list for the same reason.
 */
public final class Topology {
  /** The name by which HDFS's clients know the pair of NameNodes. */
  public static final String NAME_SERVICE = "deltaforge";

  public static final int REPLICAS = 3;

  /** With more DataNodes, a cluster must say what its zones are. */
  public static final int MOST_OF_A_SMALL_CLUSTER = 20;

  /** The list under {@code [hosts]} of the workers that are to leave, or have left. */
  public static final String RETIRED = "retired";

  /**
   * How many ports a machine needs for itself and one daemon of each role. A second daemon of a
   * role on the same machine takes its ports from the next such set.
   */
  public static final int PORTS_A_SET = Role.SERVER.firstPort() + Role.PORTS_EACH;

  private static final int LEAST_PARTITIONS = 64;
  private static final int MOST_PARTITIONS = 32_768;

  /** A full run needs four, so the cluster can grow tenfold. */
  private static final int PARTITIONS_A_CORE = 40;

  private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d+){3}");

  private final Map<Role, List<Daemon>> daemons = new EnumMap<>(Role.class);
  private final Map<Role, List<Daemon>> retired = new EnumMap<>(Role.class);
  private final Map<String, String> zoneByHost = new HashMap<>();
  private final int firstPort;
  private final int partitions;
  private final String store;

  public Topology(Description description) {
    Description whole = Description.DEFAULTS.with(description);
    firstPort = whole.firstPort();
    store = whole.store();
    if (!store.matches("[\\w-]+|s3://[\\w.-]+(/.*)?")) {
      throw wrong(
          "the store's name may have only letters, digits and dashes, unless it is s3://BUCKET/PREFIX");
    }
    requireRoles("hosts", description.hosts().keySet(), "control", RETIRED);
    requireRoles("jvm", description.jvm().keySet(), "executor");
    for (Role role : Role.values()) {
      boolean isNeeded = hasHdfs() || !role.isOfHdfs();
      daemons.put(role, place(role, isNeeded ? hostsOf(role, description.hosts()) : List.of()));
    }
    retire(description.hosts().getOrDefault(RETIRED, ""));
    long cores = (long) daemons.get(Role.WORKER).size() * whole.workerCores();
    int enough = LEAST_PARTITIONS;
    while (enough < PARTITIONS_A_CORE * cores && enough < MOST_PARTITIONS) {
      enough *= 2;
    }
    partitions = Objects.requireNonNullElse(whole.partitions(), enough);
    readZones(description.zones());
    requireCount(Role.ZOOKEEPER, 3, 7);
    requireCount(Role.WORKER, 1, Integer.MAX_VALUE);
    if (hasHdfs()) {
      requireCount(Role.JOURNAL, 3, 7);
      requireCount(Role.NAMENODE, 2, 5);
      requireCount(Role.DATANODE, REPLICAS, Integer.MAX_VALUE);
    }
  }

  /** Returns those of a new store: as described, or else enough for ten times the workers. */
  public int partitions() {
    return partitions;
  }

  /** Returns false if the store is on S3. */
  public boolean hasHdfs() {
    return !store.startsWith("s3://");
  }

  /** Returns the store's path within HDFS. */
  public String storePath() {
    return "/" + store;
  }

  /** Returns false if the description names another store, as it does for a restored one. */
  public boolean hasDefaultStore() {
    return store.equals(Description.DEFAULTS.store());
  }

  public String storeUrl() {
    return hasHdfs() ? "hdfs://" + NAME_SERVICE + storePath() : store.replaceFirst("/+$", "");
  }

  /** Returns each host's zone, also of hosts that have yet to join. Empty if there are no zones. */
  public Map<String, String> zoneByHost() {
    return Collections.unmodifiableMap(zoneByHost);
  }

  public boolean hasSeveralZones() {
    return all().stream().map(daemon -> zoneByHost.get(daemon.host())).distinct().count() > 1;
  }

  public List<Daemon> all() {
    return daemons.values().stream().flatMap(List::stream).toList();
  }

  public List<Daemon> of(Role role) {
    return daemons.get(role);
  }

  /** Returns the daemons of retired hosts, which {@link #of} and {@link #all} leave out. */
  public List<Daemon> retired(Role role) {
    return retired.getOrDefault(role, List.of());
  }

  /** Returns the other daemons of {@code daemon}'s role. */
  public List<Daemon> peersOf(Daemon daemon) {
    return of(daemon.role()).stream().filter(other -> !other.equals(daemon)).toList();
  }

  /** Returns the daemon of {@code role} that has {@code daemon}'s number. */
  public Daemon partnerOf(Daemon daemon, Role role) {
    return of(role).get(daemon.number() - 1);
  }

  public String addresses(Role role, String purpose, String separator) {
    return of(role).stream().map(daemon -> daemon.address(purpose)).collect(joining(separator));
  }

  public String sparkUrl() {
    return "spark://" + addresses(Role.MASTER, "rpc", ",");
  }

  public String zooKeepers() {
    return addresses(Role.ZOOKEEPER, "client", ",");
  }

  /** Returns the port on which a machine shows its daemons' disks to their peers. */
  public int diskPort() {
    return firstPort;
  }

  /** Returns the first of two ports for a Spark driver that an operator starts by hand. */
  public int operatorPort() {
    return firstPort + 1;
  }

  /** Returns whether nothing can be reached from another machine. */
  public boolean isOnLoopback() {
    return all().stream().allMatch(daemon -> LOOPBACK.matcher(daemon.host()).matches());
  }

  private static List<String> hostsOf(Role role, Map<String, String> hosts) {
    if (role == Role.FAILOVER) {
      return hostsOf(Role.NAMENODE, hosts);
    }
    if (role == Role.INGEST && hosts.getOrDefault("ingest", "").isEmpty()) {
      return hosts.containsKey("ingest")
          ? List.of()
          : hostsOf(Role.WORKER, hosts).stream().distinct().toList();
    }
    if (hosts.containsKey(role.toString())) {
      return Hosts.expand(hosts.get(role.toString()));
    }
    boolean onWorkers = role == Role.WORKER || role == Role.DATANODE;
    String group = onWorkers ? "worker" : "control";
    if (!hosts.containsKey(group)) {
      throw wrong("it has no hosts for '%s'. Give hosts.%s".formatted(role, group));
    }
    List<String> all = Hosts.expand(hosts.get(group));
    int count = all.size();
    return switch (role) {
      case ZOOKEEPER, JOURNAL -> all.subList(0, Math.min(3, count));
      // The first server tends to lead, so the NameNodes keep away from it.
      case NAMENODE, MASTER -> all.subList(Math.max(0, count - 2), count);
      default -> all;
    };
  }

  private List<Daemon> place(Role role, List<String> hosts) {
    Map<String, Integer> onMachine = new HashMap<>();
    List<Daemon> placed = new ArrayList<>();
    for (String host : hosts) {
      String machine = LOOPBACK.matcher(host).matches() ? "localhost" : host;
      int set = onMachine.merge(machine, 1, Integer::sum) - 1;
      int port = firstPort + set * PORTS_A_SET + role.firstPort();
      placed.add(new Daemon(role, placed.size() + 1, host, port));
    }
    return List.copyOf(placed);
  }

  private void retire(String list) {
    List<String> hosts = list.isEmpty() ? List.of() : Hosts.expand(list);
    Set<String> unknown = new TreeSet<>(hosts);
    for (Role role : List.of(Role.WORKER, Role.DATANODE, Role.INGEST)) {
      var byLeaving = of(role).stream().collect(partitioningBy(it -> hosts.contains(it.host())));
      daemons.put(role, byLeaving.get(false));
      retired.put(role, byLeaving.get(true));
      retired(role).forEach(daemon -> unknown.remove(daemon.host()));
    }
    if (!unknown.isEmpty()) {
      throw wrong("the retired hosts %s must stay in the list of workers".formatted(unknown));
    }
  }

  private void readZones(Map<String, String> zones) {
    zones.forEach(
        (zone, hosts) -> {
          if (!zone.matches("[\\w-]+")) {
            throw wrong("the zone '%s' may have only letters, digits and dashes".formatted(zone));
          }
          for (String host : Hosts.expand(hosts)) {
            String other = zoneByHost.put(host, zone);
            if (other != null && !other.equals(zone)) {
              throw wrong("%s is in two zones, %s and %s".formatted(host, other, zone));
            }
          }
        });
    for (Daemon daemon : all()) {
      if (!zones.isEmpty() && !zoneByHost.containsKey(daemon.host())) {
        throw wrong("%s is in no zone. Add it under [zones]".formatted(daemon.host()));
      }
    }
  }

  private static void requireRoles(String table, Set<String> names, String... others) {
    List<String> known =
        Stream.concat(Arrays.stream(Role.values()).map(Role::toString), Stream.of(others)).toList();
    for (String name : names) {
      if (!known.contains(name)) {
        throw wrong("%s.%s is unknown. %s".formatted(table, name, Names.hint(name, known)));
      }
    }
  }

  private void requireCount(Role role, int least, int most) {
    int count = of(role).size();
    if (count < least || count > most) {
      throw wrong(
          "it has %d hosts for '%s', and needs %s"
              .formatted(count, role, count < least ? "at least " + least : "at most " + most));
    }
  }

  private static DeltaForgeException wrong(String problem) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "The cluster's description is wrong: %s Nothing was started."
            .formatted(problem.endsWith("?") || problem.endsWith(".") ? problem : problem + "."));
  }
}
