package dev.deltaforge.launcher.watch;

import dev.deltaforge.launcher.daemon.ClientAccess;
import dev.deltaforge.launcher.daemon.CurrentStore;
import dev.deltaforge.launcher.daemon.DeltaForgeServer;
import dev.deltaforge.launcher.daemon.NameNode;
import dev.deltaforge.launcher.daemon.Program;
import dev.deltaforge.launcher.daemon.SparkMaster;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Redundancy;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.process.Processes;
import dev.deltaforge.launcher.settings.SparkSettings;
import dev.deltaforge.launcher.watch.ClusterStatus.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Asks daemons how they are, all at once. Other machines' workers are only counted. */
final class HealthCheck {
  private static final int MOST_FILES_NAMED = 10;
  private static final int MOST_WORKERS_NAMED = 10;

  private final ClusterFolder cluster;
  private final Topology topology;
  private final boolean allHere;
  private final Processes processes;
  private final Map<Daemon, String> states = new ConcurrentHashMap<>();
  private final Map<Daemon, String> obstacles = new ConcurrentHashMap<>();
  private final List<String> problems = new ArrayList<>();

  HealthCheck(ClusterFolder cluster) {
    this.cluster = cluster;
    topology = cluster.topology();
    allHere = topology.isOnLoopback();
    processes = Processes.of(cluster);
  }

  ClusterStatus status() throws InterruptedException {
    Redundancy.lackIn(cluster.description())
        .ifPresent(why -> problems.add("every `node` refuses this description. " + why));
    List<Daemon> asked = topology.all().stream().filter(one -> allHere || isAsked(one)).toList();
    ask(asked);
    List<Entry> running = new ArrayList<>();
    List<Entry> others = new ArrayList<>();
    for (Daemon daemon : asked) {
      Optional<ProcessHandle> process = processes.find(daemon);
      String state = states.get(daemon);
      if (state == null) {
        state = allHere && process.isEmpty() ? "stopped" : "waiting for " + obstacles.get(daemon);
        problems.add(daemon + " is " + state);
      }
      (process.isPresent() ? running : others).add(entry(daemon, process, state));
      processes.executorsOf(daemon).forEach(executor -> running.add(executor(daemon, executor)));
    }
    Optional<Daemon> nameNode =
        topology.hasHdfs() ? find(Role.NAMENODE, NameNode.ACTIVE) : Optional.empty();
    Replicas replicas = replicas(nameNode);
    nameNode.ifPresent(this::checkStore);
    nameNode.ifPresent(this::checkFiles);
    topology.of(Role.NAMENODE).stream().filter(states::containsKey).forEach(this::checkZones);
    int workers = liveWorkers();
    if (find(Role.SERVER, DeltaForgeServer.ACTIVE).isPresent()) {
      checkOtherIngestProcesses(Set.copyOf(asked));
    }
    return new ClusterStatus(
        problems.isEmpty(),
        problems,
        ClientAccess.servers(cluster),
        topology.storeUrl(),
        topology.sparkUrl(),
        replicas.dataNodes(),
        workers,
        replicas.shortBlocks(),
        running,
        others);
  }

  private boolean isAsked(Daemon daemon) {
    boolean many = Set.of(Role.WORKER, Role.DATANODE, Role.INGEST).contains(daemon.role());
    return !many || processes.find(daemon).isPresent();
  }

  private void ask(List<Daemon> daemons) throws InterruptedException {
    List<Thread> threads = daemons.stream().map(daemon -> new Thread(() -> ask(daemon))).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void ask(Daemon daemon) {
    try {
      Program program = Program.of(cluster, daemon);
      Optional<String> lost = processes.find(daemon).flatMap(runsHere -> program.lostFiles());
      if (lost.isPresent()) {
        throw new IOException("a restart, since " + lost.get());
      }
      states.put(daemon, program.state());
    } catch (IOException e) {
      obstacles.put(daemon, String.valueOf(e.getMessage()));
    }
  }

  private Optional<Daemon> find(Role role, String state) {
    Optional<Daemon> found =
        topology.of(role).stream().filter(daemon -> state.equals(states.get(daemon))).findAny();
    if (found.isEmpty()) {
      problems.add("no %s is %s".formatted(role, state));
    }
    return found;
  }

  /** Asks the active master how many workers are live, and names the first few that are not. */
  private int liveWorkers() {
    Optional<SparkMaster> master =
        find(Role.MASTER, SparkMaster.ACTIVE).map(it -> new SparkMaster(cluster, it));
    int all = topology.of(Role.WORKER).size();
    int live = 0;
    try {
      live = master.isPresent() ? master.get().liveWorkers() : 0;
      // Spot and retired workers are live too, and must not hide a missing one.
      List<Daemon> missing =
          master.isPresent() ? master.get().missingWorkers() : topology.of(Role.WORKER);
      if (!missing.isEmpty()) {
        problems.add(tooFew(all - missing.size(), all, Role.WORKER));
      }
      missing.stream()
          .filter(worker -> master.isPresent() && !obstacles.containsKey(worker))
          .limit(MOST_WORKERS_NAMED)
          .forEach(it -> problems.add("%s on %s is not live".formatted(it, it.host())));
    } catch (IOException e) {
      problems.add("the active master is waiting for " + e.getMessage());
    }
    return live;
  }

  /** Other machines' get no entry, as they are many. */
  private void checkOtherIngestProcesses(Set<Daemon> asked) throws InterruptedException {
    List<Daemon> all = topology.of(Role.INGEST);
    List<Daemon> others = all.stream().filter(it -> !asked.contains(it)).toList();
    ask(others);
    List<Daemon> missing = others.stream().filter(obstacles::containsKey).toList();
    if (!missing.isEmpty()) {
      problems.add(
          "%d of %d ingest processes are live"
              .formatted(all.stream().filter(states::containsKey).count(), all.size()));
    }
    missing.stream()
        .limit(MOST_WORKERS_NAMED)
        .map(it -> "%s on %s is waiting for %s".formatted(it, it.host(), obstacles.get(it)))
        .forEach(problems::add);
  }

  private String tooFew(int live, int all, Role role) {
    return "%d of %d %ss are live, by the list in %s"
        .formatted(live, all, role, ClusterFolder.descriptionIn(cluster.folder()));
  }

  /** Without an answer from an active NameNode the counts are 0, and the cluster is not healthy. */
  private Replicas replicas(Optional<Daemon> nameNode) throws InterruptedException {
    Replicas replicas = Replicas.UNKNOWN;
    try {
      if (nameNode.isPresent()) {
        replicas = Replicas.of(nameNode.get(), topology.retired(Role.DATANODE));
      }
    } catch (IOException e) {
      problems.add(nameNode.get() + " is waiting for " + e.getMessage());
    }
    int all = topology.of(Role.DATANODE).size();
    if (replicas.dataNodes() < all) {
      problems.add(tooFew(replicas.dataNodes(), all, Role.DATANODE));
    }
    if (!replicas.undrained().isEmpty()) {
      problems.add(
          "%d retired workers are not drained yet, such as %s. The NameNodes' machines need this list"
              .formatted(replicas.undrained().size(), replicas.undrained().get(0)));
    }
    if (replicas.hasDoubt()) {
      problems.add("HDFS still counts replicas on a DataNode that may be gone");
    }
    return replicas;
  }

  /** A NameNode places replicas by the zones that it knows, whatever the description says now. */
  private void checkZones(Daemon nameNode) {
    if (topology.zoneByHost().isEmpty()) {
      return;
    }
    try {
      var live = Probe.parse(Probe.attribute(nameNode, "NameNode", "NameNodeInfo", "LiveNodes"));
      for (Daemon dataNode : topology.of(Role.DATANODE)) {
        String described = topology.zoneByHost().get(dataNode.host());
        var known = live.path(dataNode.address("data"));
        if (!known.isMissingNode() && !known.path("location").asText().equals("/" + described)) {
          problems.add(
              """
              %s does not know that %s lies in the zone %s, so a lost zone can take files along. \
              Restart `node` on every machine, one at a time, and the control machines first"""
                  .formatted(nameNode, dataNode.host(), described));
          return;
        }
      }
    } catch (IOException e) {
      problems.add(nameNode + " is waiting for " + e.getMessage());
    }
  }

  /** Lost state is recomputed, and so is no problem. */
  private void checkFiles(Daemon nameNode) {
    String store = topology.storePath() + "/";
    Set<String> lost = new TreeSet<>();
    try {
      for (var block :
          Probe.parse(Probe.attribute(nameNode, "NameNode", "NameNodeInfo", "CorruptFiles"))) {
        String file = block.asText().replaceFirst("^[^/]*", "");
        if (file.startsWith(store) && !file.startsWith(store + "state/")) {
          lost.add(file);
        }
      }
    } catch (IOException e) {
      problems.add(nameNode + " is waiting for " + e.getMessage());
    }
    if (!lost.isEmpty()) {
      problems.add(
          "HDFS has lost files, such as %s. Bring back their disks, or `repair` them from a backup"
              .formatted(String.join(", ", lost.stream().limit(MOST_FILES_NAMED).toList())));
    }
  }

  private void checkStore(Daemon nameNode) {
    CurrentStore current = new CurrentStore(nameNode);
    String wrong = "%s names the store %s, but the cluster's is %s";
    try {
      String described = topology.storePath();
      current
          .otherThan(described)
          .ifPresent(it -> problems.add(wrong.formatted("cluster.toml", described, it)));
      for (Daemon server : topology.of(Role.SERVER)) {
        if (processes.find(server).isPresent()) {
          String served = new DeltaForgeServer(cluster, server).servedStore();
          current
              .otherThan(served)
              .ifPresent(it -> problems.add(wrong.formatted(server, served, it)));
        }
      }
    } catch (IOException e) {
      problems.add(nameNode + " is waiting for " + e.getMessage());
    }
  }

  private Entry entry(Daemon daemon, Optional<ProcessHandle> process, String state) {
    boolean here = process.isPresent() || allHere || Files.exists(cluster.log(daemon));
    return new Entry(
        daemon.name(),
        daemon.role().toString(),
        process.map(ProcessHandle::pid).orElse(null),
        state,
        daemon.host(),
        topology.zoneByHost().get(daemon.host()),
        daemon.ports(),
        here ? cluster.folderOf(daemon).toString() : null,
        here ? cluster.log(daemon).toString() : null);
  }

  private Entry executor(Daemon worker, ProcessHandle process) {

    return new Entry(
        "executor-" + worker.number(),
        "executor",
        process.pid(),
        "running",
        worker.host(),
        topology.zoneByHost().get(worker.host()),
        SparkSettings.haveFixedPorts(cluster.description())
            ? Map.of("executor", worker.port("executor"))
            : Map.of(),
        cluster.folderOf(worker).toString(),
        cluster.scratch(worker).resolve("executors").toString());
  }
}
