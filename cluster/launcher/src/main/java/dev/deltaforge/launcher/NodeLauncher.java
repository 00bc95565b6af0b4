package dev.deltaforge.launcher;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.catchup.DiskServer;
import dev.deltaforge.launcher.catchup.RemoteDisks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.DescriptionFile;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Secret;
import dev.deltaforge.launcher.process.Processes;
import dev.deltaforge.launcher.watch.DaemonSupervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One machine's part of a cluster. It keeps its daemons running, and stops them when it is told to
 * end. If it is killed they run on, and the next one takes them over.
 */
public final class NodeLauncher {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLauncher.class);

  private final Path folder;
  private final String host;
  private final UnaryOperator<Description> joining;

  /** {@code host} is this machine's name in the description. */
  public NodeLauncher(Path folder, String host) {
    this(folder, host, UnaryOperator.identity());
  }

  /** Returns a worker that the description does not list, and which keeps nothing that lasts. */
  public static NodeLauncher spot(Path folder, String host, Optional<String> zone) {
    return new NodeLauncher(
        folder, host, listed -> Descriptions.withSpotWorker(listed, host, zone));
  }

  private NodeLauncher(Path folder, String host, UnaryOperator<Description> joining) {
    this.joining = joining;
    this.folder = folder;
    this.host = host;
  }

  /**
   * Runs until the JVM ends.
   *
   * @param elsewhere where {@code scratch} and {@code logs} go, if not in the node's folder
   */
  public void run(Path descriptionFile, Map<String, Path> elsewhere)
      throws IOException, InterruptedException {
    try (LauncherLock lock = new LauncherLock(folder)) {
      ClusterFolder cluster = settle(descriptionFile, elsewhere);
      List<Daemon> daemons = daemonsOf(cluster);
      List<Daemon> compared =
          daemons.stream().filter(daemon -> DiskServer.ROLES.contains(daemon.role())).toList();
      try (DiskServer server = compared.isEmpty() ? null : new DiskServer(cluster, compared)) {
        LOG.info("Keeping {} running. Their logs are in {}", daemons, folder.resolve("logs"));
        List<DaemonSupervisor> supervisors =
            daemons.stream()
                .map(one -> new DaemonSupervisor(cluster, one, new RemoteDisks(cluster)))
                .toList();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(cluster, supervisors)));
        follow(descriptionFile);
      }
    }
  }

  /** Gives the folder its own copy of the description, so that 'cluster status' works on it. */
  private ClusterFolder settle(Path file, Map<String, Path> elsewhere) throws IOException {
    copy(file);
    for (Map.Entry<String, Path> place : elsewhere.entrySet()) {
      link(folder.resolve(place.getKey()), Files.createDirectories(place.getValue()).toRealPath());
    }
    return ClusterFolder.open(folder);
  }

  private void copy(Path file) throws IOException {
    Description description =
        joining.apply(DescriptionFile.read(file).withPathsFrom(file.toAbsolutePath().getParent()));
    Descriptions.requireSameNameNodes(folder, host, description);
    Descriptions.save(folder, description, Secret.read(Secret.beside(file)));
  }

  /** Keeps that copy up to date, since the NameNodes learn of new and retired workers from it. */
  private void follow(Path file) throws InterruptedException {
    for (long copied = -1; ; Thread.sleep(2000)) {
      long modified = file.toFile().lastModified();
      try {
        if (modified != copied) {
          copied = modified;
          copy(file);
        }
      } catch (IOException | DeltaForgeException e) {
        LOG.warn("The cluster goes on as it was described before. {}", e.getMessage());
      }
    }
  }

  private static void link(Path link, Path target) throws IOException {
    if (Files.isDirectory(link, LinkOption.NOFOLLOW_LINKS)) {
      if (Files.isSameFile(link, target)) {
        return;
      }
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Cannot use %s while %s exists. Delete that: it holds no data.".formatted(target, link));
    }
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, target);
  }

  private List<Daemon> daemonsOf(ClusterFolder cluster) {
    // A retired machine that restarts may still hold the only replicas of some blocks.
    List<Daemon> daemons =
        Stream.concat(
                cluster.topology().all().stream(),
                cluster.topology().retired(Role.DATANODE).stream())
            .filter(daemon -> daemon.host().equals(host))
            .toList();
    Usage.require(
        !daemons.isEmpty(),
        "The description has no host '%s'. Add it, give this machine's name with --host, or use --spot."
            .formatted(host));
    return daemons;
  }

  private static void stop(ClusterFolder cluster, List<DaemonSupervisor> supervisors) {
    try {
      for (DaemonSupervisor supervisor : supervisors) {
        supervisor.stop();
      }
      Processes.of(cluster).stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
