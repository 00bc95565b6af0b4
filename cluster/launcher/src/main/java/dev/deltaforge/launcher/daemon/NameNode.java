package dev.deltaforge.launcher.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.catchup.LocalDisks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.HadoopSettings;
import dev.deltaforge.launcher.settings.HostLists;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the names of HDFS's files.
 *
 * <p>Invariant: HDFS is formatted only by the first NameNode, and only after it has seen that no
 * NameNode has an image and no JournalNode an edit.
 */
public final class NameNode extends Program {
  public static final String ACTIVE = "active";

  private static final Logger LOG = LoggerFactory.getLogger(NameNode.class);
  private static final int DEAF_AFTER_SECONDS = 10;
  private static final String MAIN = "org.apache.hadoop.hdfs.server.namenode.NameNode";

  public NameNode(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException, InterruptedException {
    List<Daemon> nameless =
        cluster.topology().of(Role.JOURNAL).stream().filter(NameNode::isNameless).toList();
    HadoopSettings.writeForDaemon(cluster, daemon, nameless);
    String stamp = descriptionStamp();
    writeHostLists();
    DiskFiles.write(followedFile(), stamp);
    DiskFiles.write(
        namelessFile(), String.join("\n", nameless.stream().map(Daemon::name).toList()));
    try {
      catchUp(disks);
    } catch (IOException e) {
      if (isBlank()) {
        throw e;
      }
      // It has no vote, and reads the journal to its end before it becomes active.
      LOG.debug("{} starts from its own image", daemon, e);
    }
    if (isBlank()) {
      format(disks);
    }
    // A full pause of the serial collector outlasts the health check from five million blocks on.
    return JavaCommand.onHdfs(cluster, daemon)
        .tuned("-XX:+UseG1GC -Xms128m -XX:MaxRAMPercentage=25")
        .arguments(MAIN);
  }

  @Override
  public String state() throws IOException {
    if (!"Operational".equals(attribute("FSNamesystemState", "FSState").asText())) {
      throw new IOException("DataNodes to report all its blocks");
    }
    return attribute("NameNodeStatus", "State").asText();
  }

  /** A JournalNode whose name was gone at the start would otherwise never get an edit. */
  @Override
  public Optional<String> reasonToRestart(Disks disks) throws IOException {
    List<String> nameless = Files.readAllLines(namelessFile());
    for (Daemon journal : cluster.topology().of(Role.JOURNAL)) {
      if (nameless.contains(journal.name()) && !isNameless(journal)) {
        Probe.say(journal, "rpc", "");
        return Optional.of(journal + " is back");
      }
    }
    if (isActiveAndDeaf()) {
      for (Daemon other : cluster.topology().of(Role.NAMENODE)) {
        if (!other.equals(daemon) && new NameNode(cluster, other).heardDataNodes() > 0) {
          return Optional.of("it hears no DataNode, and %s does".formatted(other));
        }
      }
    }
    return Optional.empty();
  }

  /** Its failover controller calls it healthy, and so would leave it active for good. */
  private boolean isActiveAndDeaf() throws IOException {
    if (heardDataNodes() > 0 || !state().equals(ACTIVE)) {
      return false;
    }
    JsonNode live = Probe.parse(attribute("NameNodeInfo", "LiveNodes"));
    return live.isEmpty()
        ? attribute("FSNamesystemState", "NumDeadDataNodes").asInt() > 0
        : live.findValues("lastContact").stream().allMatch(it -> it.asInt() >= DEAF_AFTER_SECONDS);
  }

  private int heardDataNodes() throws IOException {
    return liveDataNodes() - attribute("FSNamesystemState", "NumStaleDataNodes").asInt();
  }

  /** Tells it of new and retired workers, without a restart. */
  @Override
  public void followDescription() throws IOException, InterruptedException {
    String stamp = descriptionStamp();
    if (Files.exists(followedFile()) && Files.readString(followedFile()).equals(stamp)) {
      return;
    }
    // Asked first, so that no tool is started for one that cannot answer.
    attribute("NameNodeStatus", "State");
    writeHostLists();
    JavaCommand refresh =
        JavaCommand.onHdfs(cluster, daemon)
            .arguments("org.apache.hadoop.hdfs.tools.DFSAdmin", "-Dipc.client.rpc-timeout.ms=30000")
            .arguments("-fs", "hdfs://" + daemon.address("rpc"), "-refreshNodes");
    if (refresh.run() == 0) {
      DiskFiles.write(followedFile(), stamp);
    }
  }

  /** The description may have changed since this launcher started. */
  private void writeHostLists() throws IOException {
    HostLists.of(cluster, daemon).write(ClusterFolder.open(cluster.folder()).topology());
  }

  private String descriptionStamp() throws IOException {
    return Files.getLastModifiedTime(ClusterFolder.descriptionIn(cluster.folder())).toString();
  }

  private Path followedFile() {
    return cluster.conf(daemon).resolve("followed");
  }

  private static boolean isNameless(Daemon daemon) {
    return new InetSocketAddress(daemon.host(), 0).isUnresolved();
  }

  private Path namelessFile() {
    return cluster.conf(daemon).resolve("nameless-journals");
  }

  public int liveDataNodes() throws IOException {
    return attribute("FSNamesystemState", "NumLiveDataNodes").asInt();
  }

  private JsonNode attribute(String bean, String name) throws IOException {
    return Probe.attribute(daemon, "NameNode", bean, name);
  }

  private boolean isBlank() throws IOException {
    return new LocalDisks(cluster).inventory(daemon).blank();
  }

  private void format(Disks disks) throws IOException, InterruptedException {
    if (daemon.number() != 1) {
      throw new IOException("another NameNode to have an image");
    }
    List<Daemon> journals = cluster.topology().of(Role.JOURNAL);
    for (Daemon journal : journals) {
      if (disks.inventory(journal).used()) {
        throw new DeltaForgeException(
            ErrorCode.DAMAGED_FILE,
            """
            No NameNode has an image, but %s has edits, so this cluster is not new.
            Nothing was formatted. Restore %s from a backup."""
                .formatted(journal, cluster.data(daemon)));
      }
      Probe.say(journal, "rpc", "");
    }
    LOG.info("Formatting HDFS, since every disk is new");
    // Forced, because a first attempt that was cut short may have formatted some JournalNodes.
    if (JavaCommand.onHdfs(cluster, daemon).arguments(MAIN, "-format", "-force").run() != 0) {
      throw new IOException("the format of HDFS to succeed");
    }
    for (Path path : DiskFiles.tree(cluster.folderOf(daemon))) {
      DiskFiles.sync(path);
    }
  }
}
