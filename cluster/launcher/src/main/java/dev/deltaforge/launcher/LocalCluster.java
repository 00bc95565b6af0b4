package dev.deltaforge.launcher;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.catchup.LocalDisks;
import dev.deltaforge.launcher.daemon.ClientAccess;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.DescriptionFile;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.process.Processes;
import dev.deltaforge.launcher.watch.ClusterStatus;
import dev.deltaforge.launcher.watch.DaemonSupervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** A whole cluster on this machine. Once it is up nothing watches it, so what dies stays dead. */
public record LocalCluster(Path folder) {
  private static final long POLL_MILLIS = 500;

  /**
   * Starts what is not running, and returns once all is healthy.
   *
   * @param changes go into the description, and reach each daemon at its next start
   */
  public ClusterStatus up(
      OptionalInt workers, OptionalInt zones, Description changes, Duration timeout)
      throws IOException, InterruptedException {
    try (LauncherLock lock = new LauncherLock(folder)) {
      ClusterFolder cluster = describe(workers, zones, changes);
      ClientAccess.writeOperatorSettings(cluster, "127.0.0.1");
      List<DaemonSupervisor> supervisors =
          cluster.topology().all().stream()
              .map(daemon -> new DaemonSupervisor(cluster, daemon, new LocalDisks(cluster)))
              .toList();
      try {
        ClusterStatus status = awaitHealth(cluster, supervisors, timeout);
        // A cluster is healthy only once its retired workers are drained.
        return Processes.of(cluster).stopRetired()
            ? awaitHealth(cluster, supervisors, timeout)
            : status;
      } finally {
        for (DaemonSupervisor supervisor : supervisors) {
          supervisor.stop();
        }
      }
    }
  }

  /** Stops every process, keeps all data, and returns how many were running. */
  public int down() throws IOException, InterruptedException {
    ClusterFolder cluster = ClusterFolder.open(folder);
    try (LauncherLock lock = new LauncherLock(folder)) {
      return Processes.of(cluster).stop();
    }
  }

  private ClusterFolder describe(OptionalInt workers, OptionalInt zones, Description changes)
      throws IOException {
    Path file = ClusterFolder.descriptionIn(folder);
    if (!Files.exists(file)) {
      Descriptions.create(folder, LoopbackDescription.fresh(workers, zones).with(changes));
      return ClusterFolder.open(folder);
    }
    ClusterFolder cluster = ClusterFolder.open(folder);
    Usage.require(
        cluster.topology().isOnLoopback(),
        "%s names other machines. Nothing was started. Run 'node' on each.".formatted(file));
    int had =
        cluster.topology().of(Role.WORKER).size() + cluster.topology().retired(Role.WORKER).size();
    Usage.require(
        workers.orElse(had) >= had,
        "This cluster has had %d workers. To drain some, name their hosts with --retire."
            .formatted(had));
    int hadZones = cluster.description().zones().size();
    Usage.require(
        zones.orElse(hadZones) == hadZones,
        "This cluster has %d zones. For others, start one in a new folder.".formatted(hadZones));
    Description description = DescriptionFile.read(file).with(changes);
    String retired = cluster.description().hosts().getOrDefault(Topology.RETIRED, "");
    if (!retired.isEmpty() && changes.hosts().containsKey(Topology.RETIRED)) {
      String all = retired + "," + changes.hosts().get(Topology.RETIRED);
      description = description.with(Description.ofHosts(null, Map.of(Topology.RETIRED, all)));
    }
    if (workers.orElse(had) > had) {
      description = description.with(LoopbackDescription.workers(workers.getAsInt(), hadZones > 0));
    }
    Descriptions.save(folder, description, cluster.secret());
    return ClusterFolder.open(folder);
  }

  private static ClusterStatus awaitHealth(
      ClusterFolder cluster, List<DaemonSupervisor> supervisors, Duration timeout)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    while (true) {
      ClusterStatus status = ClusterStatus.of(cluster);
      if (status.healthy()) {
        return status;
      }
      Optional<DeltaForgeException> failure =
          supervisors.stream().flatMap(supervisor -> supervisor.failure().stream()).findFirst();
      if (failure.isPresent()) {
        throw notUp(cluster, failure.get().code(), failure.get().getMessage());
      }
      if (Instant.now().isAfter(deadline)) {
        throw notUp(
            cluster, ErrorCode.UNAVAILABLE, whatIsLate(cluster, status, supervisors, timeout));
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private static String whatIsLate(
      ClusterFolder cluster,
      ClusterStatus status,
      List<DaemonSupervisor> supervisors,
      Duration wait) {
    StringBuilder text = new StringBuilder("After " + wait.toSeconds() + " s:");
    for (String problem : status.problems()) {
      text.append("\n  ").append(problem);
      for (DaemonSupervisor supervisor : supervisors) {
        if (problem.startsWith(supervisor.daemon() + " ")) {
          supervisor.waitingFor().ifPresent(what -> text.append(", and waiting for ").append(what));
          text.append("; see ").append(cluster.log(supervisor.daemon()));
        }
      }
    }
    return text.toString();
  }

  private static DeltaForgeException notUp(ClusterFolder cluster, ErrorCode code, String why) {
    return new DeltaForgeException(
        code,
        """
        The cluster is not up. %s
        What did start is still running. Try again, or end it with: cluster down %s"""
            .formatted(why, cluster.folder()));
  }
}
