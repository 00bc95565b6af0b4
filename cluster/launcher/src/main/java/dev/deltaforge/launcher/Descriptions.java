package dev.deltaforge.launcher;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.DescriptionFile;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Redundancy;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Secret;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/** Puts a cluster's description and its secret into a folder. */
public final class Descriptions {
  private Descriptions() {}

  /** Describes a new cluster in {@code folder}, and returns the file. */
  public static Path create(Path folder, Description description) throws IOException {
    Path file = ClusterFolder.descriptionIn(folder);
    Usage.require(
        !Files.exists(file),
        "%s exists, and was left as it is. Edit it, or choose another folder.".formatted(file));
    save(folder, description, Secret.generate());
    return file;
  }

  /** Names the hosts of the NameNodes, which would otherwise move if a control machine is added. */
  public static Description withFixedNameNodes(Description description) {
    if (!new Topology(description).hasHdfs()) {
      return description;
    }
    List<String> hosts =
        new Topology(description).of(Role.NAMENODE).stream().map(Daemon::host).toList();
    return description.with(
        Description.ofHosts(
            null,
            Map.of(
                Role.NAMENODE.toString(),
                String.join(",", hosts),
                Role.MASTER.toString(),
                String.join(",", hosts))));
  }

  /** Adds a worker without a DataNode. Only its own machine sees this description. */
  static Description withSpotWorker(Description listed, String host, Optional<String> zone) {
    Topology topology = new Topology(listed);
    if (topology.all().stream().anyMatch(daemon -> daemon.host().equals(host))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The description lists %s. Nothing was started. Leave out --spot.".formatted(host));
    } else if (!zone.map(listed.zones()::containsKey).orElse(listed.zones().isEmpty())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The cluster's zones are %s. Nothing was started. Give --zone one of them, if any."
              .formatted(new TreeSet<>(listed.zones().keySet())));
    }
    String workers = listed.hosts().get(Role.WORKER.toString());
    String dataNodes = listed.hosts().getOrDefault(Role.DATANODE.toString(), workers);
    Description joined =
        listed.with(
            Description.ofHosts(
                null,
                Map.of(
                    Role.WORKER.toString(),
                    workers + "," + host,
                    Role.DATANODE.toString(),
                    dataNodes)));
    return zone.map(it -> Description.ofZones(Map.of(it, listed.zones().get(it) + "," + host)))
        .map(joined::with)
        .orElse(joined);
  }

  /**
   * Refuses a description under which a machine would no longer run a NameNode whose disk it has.
   */
  static void requireSameNameNodes(Path folder, String host, Description description)
      throws IOException {
    Path saved = ClusterFolder.descriptionIn(folder);
    if (!Files.exists(saved)) {
      return;
    }
    String before =
        soundCopy(saved)
            .map(copy -> withFixedNameNodes(copy).hosts().get(Role.NAMENODE.toString()))
            .orElse("THEIR HOSTS");
    for (Daemon nameNode : new Topology(description).of(Role.NAMENODE)) {
      Path disk = folder.resolve(nameNode.name());
      if (!nameNode.host().equals(host) && Files.exists(disk)) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            """
            The description moves %s to %s, but its disk is here. Nothing was started. To keep the \
            NameNodes in place, write namenode = "%s" under [hosts], on every machine. To move \
            this one while the other runs, take %s away."""
                .formatted(nameNode, nameNode.host(), before, disk));
      }
    }
  }

  /**
   * Only HDFS can fence a store that another has replaced. Servers that went on with the old store
   * would accept batches that the new one never gets, so a cluster on S3 has one store for good.
   */
  private static void keepStorage(Path folder, Topology topology) throws IOException {
    Path file = folder.resolve("cluster.storage");
    String before = Files.exists(file) ? Files.readString(file) : "HDFS";
    String now = topology.hasHdfs() ? "HDFS" : topology.storeUrl();
    if (before.equals(now)) {
      return;
    }
    Usage.require(
        !Files.exists(folder.resolve("logs")),
        """
          This cluster has run on %s, and cannot move to %s. Nothing was started. To move, stop it \
          on every machine, copy its store with `backup`, and start a cluster in a new folder."""
            .formatted(before, now));
    Files.createDirectories(folder);
    DiskFiles.writeDurably(file, now);
  }

  /**
   * Checks the description, and saves it only if it has changed, since rewriting the file drops its
   * comments.
   */
  static void save(Path folder, Description description, Secret secret) throws IOException {
    Redundancy.require(description);
    keepStorage(folder, new Topology(description));
    Path file = ClusterFolder.descriptionIn(folder);
    secret.write(Secret.beside(file));
    if (!soundCopy(file).equals(Optional.of(description))) {
      DescriptionFile.write(file, description);
    }
  }

  /** A node's copy may be missing or damaged. The operator's file then replaces it. */
  private static Optional<Description> soundCopy(Path file) throws IOException {
    try {
      Description copy = DescriptionFile.read(file);
      var unused = new Topology(copy);
      return Optional.of(copy);
    } catch (DeltaForgeException | CharacterCodingException damaged) {
      return Optional.empty();
    }
  }
}
