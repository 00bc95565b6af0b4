package dev.deltaforge.launcher.catchup;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.launcher.description.Role;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Reads the data folder of one kind of daemon, which may be running. */
abstract class DiskFormat {
  /** The layout that Hadoop 3.5 writes. Check the formats here before raising it. */
  static final int HDFS_LAYOUT_VERSION = -67;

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
   * fail to start. The daemon must be stopped. If it meets a format that it does not know, it
   * throws before it changes anything.
   */
  void setAsideWhatIsTorn(Path data) throws IOException {}

  /**
   * Throws if a file's first eight bytes name another version of its format, which must not be
   * mistaken for a torn file. Bytes that no version would write, such as padding or half a header,
   * pass: they are damage, which is repaired without an operator.
   */
  static void refuseOtherVersion(Path file, long known, LongPredicate isHeader) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      long header = in.readLong();
      if (header != known && isHeader.test(header)) {
        throw unknownFormat(file, "the header %016x".formatted(header), "%016x".formatted(known));
      }
    } catch (EOFException headerless) {
      // It is torn, whatever its format.
    }
  }

  private static DeltaForgeException unknownFormat(Path file, String found, String known) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        %s is in a format that this launcher does not know: it has %s, not %s. It was not changed.
        Start the release of DeltaForge that wrote it. If the file is damaged instead, move its \
        daemon's data folder away, and the daemon will catch up from its peers."""
            .formatted(file, found, known));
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
    return requireKnownLayout(version).getProperty("clusterID", "");
  }

  /** Returns what one of HDFS's VERSION files says, or throws if it names an unknown layout. */
  static Properties requireKnownLayout(Path version) throws IOException {
    Properties properties = new Properties();
    if (Files.exists(version)) {
      try (var reader = Files.newBufferedReader(version)) {
        properties.load(reader);
      }
    }
    String known = Integer.toString(HDFS_LAYOUT_VERSION);
    String layout = properties.getProperty("layoutVersion", known);
    if (!layout.equals(known)) {
      throw unknownFormat(version, "the layout version " + layout, known);
    }
    return properties;
  }
}
