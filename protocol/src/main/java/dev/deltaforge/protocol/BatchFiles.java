package dev.deltaforge.protocol;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Says which files make up a batch, and in which order. */
public final class BatchFiles {
  public static final Comparator<String> BYTE_ORDER =
      Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

  /** Is in the names of an input's exported files, if the version has quarantined records too. */
  public static final String WITHOUT_QUARANTINED = "-without-quarantined";

  private static final Pattern PARTIAL_EXPORT =
      Pattern.compile("v[0-9]+-[0-9]+-[0-9a-f]{8}" + WITHOUT_QUARANTINED + "\\.[^/]*$");

  /**
   * The markers, logs and unfinished work of Hadoop, Spark, Hive, Impala, Flume and lake tables.
   */
  private static final Pattern MARKER =
      Pattern.compile(
          """
          _(SUCCESS|FAILURE|(common_|spark_)?metadata|logs|delta_log|change_data|deltaforge\
          |symlink_format_manifest|impala_insert_staging|temporary[0-9]*|(started|committed)_(vacuum)?[0-9]+\
          |_magic(_job-.*)?|(task_)?tmp([._][^=]*)?|\\$folder\\$|[^=]*\\.(tmp|crc|part|inprogress|_COPYING_))""");

  private BatchFiles() {}

  /** Returns these files and those under these folders, in the byte order of their full names. */
  public static List<Path> of(List<Path> paths) {
    Set<Path> files =
        new TreeSet<>(Comparator.comparing((Path file) -> fullName(file), BYTE_ORDER));
    paths.forEach(path -> checkNamed(path.toString()));
    paths.forEach(path -> collect(path, files));
    return List.copyOf(files);
  }

  /** Refuses the name that an unset variable gives, which Java takes for the current folder. */
  public static void checkNamed(String location) {
    if (location.isEmpty()) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          "The name of a file is empty. Nothing was accepted. For the current folder, write a dot.");
    }
  }

  /** Returns whether a location is a URL such as {@code hdfs://…}, and not a local path. */
  public static boolean isUrl(String location) {
    return location.contains("://");
  }

  /** Returns the name by which a local file is ordered. */
  public static String fullName(Path file) {
    return LocalPaths.absolute(file).toString();
  }

  /** Returns the names of the folders above a local file, as it is named and behind its links. */
  public static List<String> foldersAbove(Path file) {
    Set<String> names = new LinkedHashSet<>();
    Path named = LocalPaths.absolute(file);
    for (Path path : List.of(named, LocalPaths.real(named))) {
      for (int i = 0; i < path.getNameCount() - 1; i++) {
        names.add(path.getName(i).toString());
      }
    }
    return List.copyOf(names);
  }

  /**
   * Returns whether a folder's entry is data, and not hidden like {@code .part.crc} or a known
   * marker like {@code _SUCCESS}. To leave out any other file could delete its records.
   */
  public static boolean isData(String name) {
    return !name.startsWith(".") && !MARKER.matcher(name).matches();
  }

  /** Returns whether a file's name says that an export has left quarantined records out. */
  public static boolean isPartialExport(String name) {
    return PARTIAL_EXPORT.matcher(name).find();
  }

  /** Refuses a file of an unconfirmed snapshot, if an export has left records out of it. */
  public static void checkNoPartialExport(String name) {
    if (isPartialExport(name)) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          """
          %s is from an export that left out its version's quarantined records, so this snapshot \
          would lack them, and discard any that the store has. None of the batch was accepted. \
          `quarantined` prints those of a store's newest version as lines. \
          Add those that you want to keep, and submit it again with --confirm."""
              .formatted(name));
    }
  }

  /** Returns the refusal of a file whose name Java has decoded with a loss. */
  public static DeltaForgeException badlyNamed(String name) {
    return unreadable(name, "its name is not valid UTF-8, so rename it", null);
  }

  /** Such a name would be ordered wrongly, or be taken for another file's. */
  private static boolean isBadlyNamed(Path file) {
    try {
      return !file.getFileSystem().getPath(file.toString()).equals(file);
    } catch (InvalidPathException e) {
      return true;
    }
  }

  private static void collect(Path path, Set<Path> files) {
    try {
      if (Files.isDirectory(path)) {
        for (Path entry : entries(path)) {
          collect(entry, files);
        }
      } else if (isBadlyNamed(path)) {
        throw badlyNamed(path.toString());
      } else if (Files.isReadable(path)) {
        files.add(path);
      } else {
        throw unreadable(
            path.toString(), Files.exists(path) ? "access is denied" : "it is not there", null);
      }
    } catch (IOException e) {
      throw unreadable(path.toString(), e.toString(), e);
    }
  }

  /**
   * Says that a file of a batch cannot be read. With a cause, which may pass, that is no verdict.
   */
  public static DeltaForgeException unreadable(String name, String reason, IOException cause) {
    String message = "Cannot read %s: %s. None of the batch was accepted.".formatted(name, reason);
    return cause == null
        ? new BatchRefusedException(ErrorCode.BAD_USAGE, message)
        : new SendAgainException(ErrorCode.BAD_USAGE, message);
  }

  private static List<Path> entries(Path folder) throws IOException {
    try (Stream<Path> listing = Files.list(folder)) {
      return listing.filter(entry -> isData(entry.getFileName().toString())).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
