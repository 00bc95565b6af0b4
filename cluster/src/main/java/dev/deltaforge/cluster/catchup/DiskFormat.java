package dev.deltaforge.cluster.catchup;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.deltaforge.cluster.description.DiskFiles;
import dev.deltaforge.cluster.description.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;

/** Reads the data folder of one kind of daemon, which may be running. */
abstract class DiskFormat {
  static DiskFormat of(Role role) {
    return switch (role) {
      case ZOOKEEPER -> new ZooKeeperFormat();
      case JOURNAL -> new JournalFormat();
      case NAMENODE -> new ImageFormat();
      default -> throw new IllegalArgumentException("A " + role + " has no peers to catch up with");
    };
  }

  abstract Inventory inspect(Path data) throws IOException;

  /** Returns the file that holds {@link Inventory#promised}, if the daemon votes. */
  abstract Optional<String> promiseFile();

  /**
   * Renames or shortens files that a loss of power left half written, and on which the daemon would
   * fail to start. The daemon must be stopped.
   */
  void setAsideWhatIsTorn(Path data) throws IOException {}

  static void setAside(Path file) throws IOException {
    Files.move(file, file.resolveSibling("torn." + file.getFileName()), REPLACE_EXISTING);
    DiskFiles.sync(file.getParent());
  }

  static List<String> namesIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  static long numberIn(Path file) throws IOException {
    try {
      return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
    } catch (NumberFormatException e) {
      throw new IOException(file + " is damaged; empty its daemon's folder to replace it", e);
    }
  }

  /** Returns the identity in one of HDFS's VERSION files, or "" if there is none. */
  static String identityIn(Path version) throws IOException {
    Properties properties = new Properties();
    if (Files.exists(version)) {
      try (var reader = Files.newBufferedReader(version)) {
        properties.load(reader);
      }
    }
    return properties.getProperty("clusterID", "");
  }
}
