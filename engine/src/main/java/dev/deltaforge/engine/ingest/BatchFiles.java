package dev.deltaforge.engine.ingest;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Says which files make up a batch, and in which order. */
public final class BatchFiles {
  static final Comparator<String> BYTE_ORDER =
      Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

  private BatchFiles() {}

  /** Returns these files and those under these folders, in the byte order of their full names. */
  public static List<Path> of(List<Path> paths) {
    Set<Path> files =
        new TreeSet<>(
            Comparator.comparing(
                (Path file) -> file.toAbsolutePath().normalize().toString(), BYTE_ORDER));
    paths.forEach(path -> collect(path, files));
    return List.copyOf(files);
  }

  /** Returns whether a folder's entry is data, unlike {@code _SUCCESS} or {@code .part.crc}. */
  static boolean isData(String name) {
    return !name.startsWith(".") && !(name.startsWith("_") && !name.contains(".jsonl"));
  }

  private static void collect(Path path, Set<Path> files) {
    try {
      if (Files.isDirectory(path)) {
        for (Path entry : entries(path)) {
          collect(entry, files);
        }
      } else if (Files.isReadable(path)) {
        files.add(path);
      } else {
        throw new FileSystemException(Files.exists(path) ? "access is denied" : "it is not there");
      }
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Cannot read %s: %s. None of the batch was accepted.".formatted(path, e.getMessage()),
          e);
    }
  }

  private static List<Path> entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.filter(entry -> isData(entry.getFileName().toString())).toList();
    }
  }
}
