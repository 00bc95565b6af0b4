package dev.deltaforge.launcher.daemon;

import dev.deltaforge.errors.Product;
import dev.deltaforge.launcher.catchup.CatchUp;
import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How one daemon is started, and how it is asked whether it works. */
public abstract class Program {
  private static final Logger LOG = LoggerFactory.getLogger(Program.class);

  final ClusterFolder cluster;
  final Daemon daemon;

  Program(ClusterFolder cluster, Daemon daemon) {
    this.cluster = cluster;
    this.daemon = daemon;
  }

  public static Program of(ClusterFolder cluster, Daemon daemon) {
    return switch (daemon.role()) {
      case ZOOKEEPER -> new ZooKeeper(cluster, daemon);
      case JOURNAL -> new JournalNode(cluster, daemon);
      case NAMENODE -> new NameNode(cluster, daemon);
      case FAILOVER -> new FailoverController(cluster, daemon);
      case DATANODE -> new DataNode(cluster, daemon);
      case MASTER -> new SparkMaster(cluster, daemon);
      case WORKER -> new SparkWorker(cluster, daemon);
      case SERVER -> new DeltaForgeServer(cluster, daemon);
      case INGEST -> new IngestProcess(cluster, daemon);
    };
  }

  /** Makes it safe to start the daemon, which is not running, and returns how. May be repeated. */
  public abstract JavaCommand prepare(Disks disks) throws IOException, InterruptedException;

  /** Returns a word for what the daemon does now, or throws if it does not do its work. */
  public abstract String state() throws IOException;

  /** Returns why the running daemon must be started afresh, though it will not end by itself. */
  public Optional<String> reasonToRestart(Disks disks) throws IOException {
    return lostFiles();
  }

  /** Returns whether the running daemon now takes the job's code, which may end it at any time. */
  public boolean runsJobCode() {
    return false;
  }

  /** Hands the running daemon those changes of the description that need no restart. */
  public void followDescription() throws IOException, InterruptedException {}

  /** Returns what the running daemon needs in its scratch folder, and only its start makes. */
  List<String> neededFiles() {
    return List.of();
  }

  /**
   * Returns a reason to restart if the daemon, which runs on this machine, has lost such a file.
   */
  public final Optional<String> lostFiles() {
    return neededFiles().stream()
        .map(cluster.scratch(daemon)::resolve)
        .filter(Files::notExists)
        .findFirst()
        .map(file -> file + " is gone");
  }

  /** Throws if another release started the daemon. Only the machine that started it can tell. */
  final void checkRelease() throws IOException {
    Path release = cluster.conf(daemon).resolve("RELEASE");
    if (Files.exists(release) && !Files.readString(release).equals(Product.RELEASE)) {
      throw new IOException("a restart, since another release of DeltaForge started it");
    }
  }

  /** Throws unless some daemon of {@code role} is in a state that is {@code wanted}. */
  final Daemon awaitAny(Role role, Predicate<String> wanted, String what) throws IOException {
    for (Daemon other : cluster.topology().of(role)) {
      try {
        if (wanted.test(of(cluster, other).state())) {
          return other;
        }
      } catch (IOException e) {
        LOG.debug("{} is not ready", other, e);
      }
    }
    throw new IOException(what);
  }

  final void awaitZooKeeper() throws IOException {
    awaitAny(Role.ZOOKEEPER, state -> true, "a quorum of ZooKeeper");
  }

  final void catchUp(Disks disks) throws IOException {
    new CatchUp(cluster, disks, daemon)
        .with(cluster.topology().peersOf(daemon))
        .ifPresent(peer -> LOG.info("{} has caught up from the disk of {}", daemon, peer));
  }
}
