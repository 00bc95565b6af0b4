package dev.deltaforge.launcher.description;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Writes, syncs and deletes files on the local disk. A file is replaced whole or not at all. */
public final class DiskFiles {
  private DiskFiles() {}

  /** Replaces {@code file} whole, with one that only its owner can read. */
  public static void write(Path file, String text) throws IOException {
    Files.move(draft(file, text), file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** As {@link #write}, and a loss of power afterwards does not undo it. */
  public static void writeDurably(Path file, String text) throws IOException {
    Path draft = draft(file, text);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(draft.getParent());
  }

  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Returns all under {@code folder} and the folder itself, each after what it holds. */
  public static List<Path> tree(Path folder) throws IOException {
    if (!Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }

  public static void delete(Path folder) throws IOException {
    for (Path path : tree(folder)) {
      Files.deleteIfExists(path);
    }
  }

  private static Path draft(Path file, String text) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    return Files.writeString(Files.createTempFile(folder, ".draft", ""), text);
  }
}
