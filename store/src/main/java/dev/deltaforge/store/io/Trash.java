package dev.deltaforge.store.io;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Deletes on a local disk. A folder is moved here and emptied later, so nobody sees half of it. */
record Trash(Path folder) {
  /** Deletes those that exist. The folders among them stay gone after a loss of power. */
  void delete(List<Path> paths) throws IOException {
    Set<Path> parents = new HashSet<>();
    for (Path path : paths) {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        // An empty folder goes in one step as it is.
        if (!path.toFile().delete()) {
          moveHere(path);
        }
        parents.add(path.getParent());
      } else {
        Files.deleteIfExists(path);
      }
    }
    for (Path parent : parents) {
      LocalFiles.syncFolder(parent);
    }
    if (!parents.isEmpty()) {
      empty(folder.toFile());
    }
  }

  private void moveHere(Path doomed) throws IOException {
    Path place = Files.createDirectories(folder).resolve(UUID.randomUUID().toString());
    try {
      Files.move(doomed, place, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException gone) {
      // Another cleaner was first.
    }
  }

  /** Others may empty the trash too, and what stays in it now goes the next time. */
  private static void empty(File folder) {
    for (File child : Objects.requireNonNullElse(folder.listFiles(), new File[0])) {
      if (!child.delete()) {
        empty(child);
        child.delete();
      }
    }
  }
}
