package dev.deltaforge.benchmarks.cluster;

import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Disks;
import dev.deltaforge.faults.strike.Network;
import dev.deltaforge.faults.strike.Network.Harm;
import dev.deltaforge.faults.strike.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Strikes the daemons of a local cluster by machine. The control daemons with one number make a
 * machine, and so do the others with one number. Machines are dealt out to three zones in turn.
 */
final class Machines {
  static final int ZONES = 3;

  private static final Set<String> OF_WORKERS = Set.of("worker", "datanode", "ingest");
  private static final Set<String> OF_NAMENODES = Set.of("namenode", "failover");

  private final Cluster cluster;
  private final int workers;
  private Disks disks;
  private Network network;

  /** Only the first {@code workers} are struck singly, since the others may be spare. */
  Machines(Cluster cluster, int workers) {
    this.cluster = cluster;
    this.workers = workers;
  }

  /** Gives the workers that will be struck disks of their own. Call it before they start. */
  void addDisks(Path clusterFolder, int trials) throws IOException {
    disks = new Disks(Files.createTempDirectory("disks"));
    for (int trial = 0; trial < Math.min(trials, workers); trial++) {
      int number = workerOf(Failure.SLOW_DISK, trial);
      disks.add(clusterFolder.resolve("datanode-" + number));
      disks.add(clusterFolder.resolve("scratch/worker-" + number));
      disks.add(clusterFolder.resolve("scratch/ingest-" + number));
    }
  }

  /** One packet of the loopback's usual size would take a slow link two seconds. */
  static void useSmallPackets() {
    Network.requireOwnNamespace();
    Shell.run("ip", "link", "set", "lo", "mtu", 1500);
  }

  /** Returns whom a failure takes. Only its own failure takes the active NameNode. */
  List<Daemon> victims(Failure failure, int trial) {
    Daemon nameNode = inCharge("namenode");
    return switch (failure) {
      case WORKER_KILLED, WORKER_FROZEN, SLOW_DISK, SLOW_LINK ->
          those(it -> OF_WORKERS.contains(it.role()) && numberOf(it) == workerOf(failure, trial));
      case LEADER_KILLED, LEADER_FROZEN -> {
        int leader = numberOf(inCharge("server"));
        yield those(
            it ->
                !OF_WORKERS.contains(it.role())
                    && numberOf(it) == leader
                    && !(OF_NAMENODES.contains(it.role()) && leader == numberOf(nameNode)));
      }
      case LEADER_CUT_OFF -> List.of(inCharge("server"));
      case NAMENODE_FROZEN -> List.of(nameNode);
      case ZONE_LOST ->
          those(it -> numberOf(it) % ZONES == (numberOf(nameNode) + 1 + trial % 2) % ZONES);
    };
  }

  Cure strike(Failure failure, List<Daemon> victims) throws IOException {
    return switch (failure) {
      case WORKER_KILLED, LEADER_KILLED -> Signals.kill(victims);
      case WORKER_FROZEN, LEADER_FROZEN, NAMENODE_FROZEN -> Signals.freeze(victims);
      case LEADER_CUT_OFF -> network().harm(Harm.PARTITION, victims);
      case SLOW_LINK -> network().throttle(victims);
      case SLOW_DISK -> disks.stall(victims);
      case ZONE_LOST -> {
        var unused = Signals.freeze(victims);
        yield () -> {
          Signals.kill(victims);
          victims.forEach(it -> Shell.run("find", it.folder(), "-mindepth", 1, "-delete"));
        };
      }
    };
  }

  void removeDisks() {
    if (disks != null) {
      disks.removeAll();
    }
  }

  /** A new victim each time, so that the cluster cannot have learnt to avoid it. */
  private int workerOf(Failure failure, int trial) {
    return 1 + (failure.ordinal() * 5 + trial) % workers;
  }

  private Network network() throws IOException {
    if (network == null) {
      network = new Network(Files.createTempDirectory("cgroups"), cluster.servers());
    }
    return network;
  }

  private Daemon inCharge(String role) {
    return those(it -> it.role().equals(role) && it.isInCharge()).get(0);
  }

  /** Executors are struck as their workers' children. */
  private List<Daemon> those(Predicate<Daemon> wanted) {
    return cluster.daemons().stream()
        .filter(it -> !it.role().endsWith("executor") && wanted.test(it))
        .toList();
  }

  private static int numberOf(Daemon daemon) {
    return Integer.parseInt(daemon.name().substring(daemon.name().lastIndexOf('-') + 1));
  }
}
