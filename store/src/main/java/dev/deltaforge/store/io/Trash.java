package dev.deltaforge.store.io;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Deletes on a local disk. A folder is moved here and emptied later, so nobody sees half of it.
 *
 * <p>Invariant: a symbolic link is deleted itself and never followed, and what somebody else has
 * put in the trash folder stays. That matters because an export may go to any directory.
 */
record Trash(Path folder) {
  private static final Pattern OURS = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** Deletes those that exist. The folders among them stay gone after a loss of power. */
  void delete(List<Path> paths) throws IOException {
    Set<Path> parents = new HashSet<>();
    for (Path path : paths) {
      if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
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
      empty();
    }
  }

  private void moveHere(Path doomed) throws IOException {
    if (Files.isSymbolicLink(folder)) {
      throw new IOException(folder + " is a link, which clean-up does not follow; remove it");
    }
    Path place = Files.createDirectories(folder).resolve(UUID.randomUUID().toString());
    try {
      Files.move(doomed, place, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException gone) {
      // Another cleaner was first.
    }
  }

  /** Others may empty the trash too, and what stays in it now goes the next time. */
  private void empty() throws IOException {
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return path.equals(folder) || isOurs(path)
                ? FileVisitResult.CONTINUE
                : FileVisitResult.SKIP_SUBTREE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            return tryToDelete(path);
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure) {
            return tryToDelete(path);
          }

          @Override
          public FileVisitResult postVisitDirectory(Path path, IOException failure) {
            return tryToDelete(path);
          }
        });
  }

  private FileVisitResult tryToDelete(Path path) {
    if (isOurs(path)) {
      path.toFile().delete();
    }
    return FileVisitResult.CONTINUE;
  }

  private boolean isOurs(Path path) {
    return OURS.matcher(folder.relativize(path).getName(0).toString()).matches();
  }
}
