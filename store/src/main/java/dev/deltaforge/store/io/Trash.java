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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Deletes on a local disk. A folder is moved here and emptied later, so nobody sees half of it. If
 * it cannot be moved here, because it is on another file system or because the disk has no room for
 * this folder, it gets a hidden name where it is.
 *
 * <p>Invariant: a symbolic link is deleted itself and never followed, and what somebody else has
 * put in the trash folder stays. That matters because an export may go to any directory.
 */
record Trash(Path folder) {
  private static final Pattern OURS = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private static final String ASIDE = ".trash-";

  /** Deletes those that exist. The folders among them stay gone after a loss of power. */
  void delete(List<Path> paths) throws IOException {
    Set<Path> parents = new HashSet<>();
    List<Path> aside = new ArrayList<>();
    for (Path path : paths) {
      if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
        // An empty folder goes in one step as it is.
        if (!path.toFile().delete()) {
          moveAway(path).ifPresent(aside::add);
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
      empty(folder);
    }
    for (Path hidden : aside) {
      empty(hidden);
    }
  }

  /** Finishes what killed processes began to delete, here and in these folders. */
  void finish(List<Path> parents) throws IOException {
    empty(folder);
    for (Path parent : parents) {
      for (String name : Objects.requireNonNullElse(parent.toFile().list(), new String[0])) {
        if (name.startsWith(ASIDE) && OURS.matcher(name.substring(ASIDE.length())).matches()) {
          // Its move must be durable first, or half of it could come back under its old name.
          LocalFiles.syncFolder(parent);
          empty(parent.resolve(name));
        }
      }
    }
  }

  /** Returns where the folder is now, unless that is in the trash folder, or it is gone. */
  private Optional<Path> moveAway(Path doomed) throws IOException {
    if (Files.isSymbolicLink(folder)) {
      throw new IOException(folder + " is a link, which clean-up does not follow; remove it");
    }
    String name = UUID.randomUUID().toString();
    try {
      try {
        Files.move(
            doomed, Files.createDirectories(folder).resolve(name), StandardCopyOption.ATOMIC_MOVE);
        return Optional.empty();
      } catch (IOException e) {
        Path hidden = doomed.resolveSibling(ASIDE + name);
        return Optional.of(Files.move(doomed, hidden, StandardCopyOption.ATOMIC_MOVE));
      }
    } catch (NoSuchFileException gone) {
      // Another cleaner was first.
      return Optional.empty();
    }
  }

  /** Others may empty the trash too, and what stays in it now goes the next time. */
  private void empty(Path top) throws IOException {
    Files.walkFileTree(
        top,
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
    return !path.startsWith(folder)
        || OURS.matcher(folder.relativize(path).getName(0).toString()).matches();
  }
}
