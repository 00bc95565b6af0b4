package dev.deltaforge.store.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Deletes on a local disk. A folder is moved here and emptied later, so nobody sees half of it. If
 * it cannot be moved here, because it is on another file system or because the disk has no room for
 * this folder, it gets a hidden name where it is.
 *
 * <p>Invariant: a symbolic link is deleted itself and never followed, also if it is swapped in
 * meanwhile, and what somebody else has put in the trash folder stays. That matters because an
 * export may go to any directory.
 */
record Trash(Path folder, Ownership ownership) {
  static final Runnable UNCHECKED = () -> {};

  private static final Pattern OURS = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private static final String ASIDE = ".trash-";

  /**
   * Deletes those that exist. The folders among them stay gone after a loss of power.
   *
   * @param check runs each time that a parent is open, before anything in it goes
   */
  void delete(List<Path> paths, Runnable check) throws IOException {
    Map<Path, List<Path>> byParent = new LinkedHashMap<>();
    paths.forEach(
        path ->
            byParent
                .computeIfAbsent(path.getParent(), any -> new ArrayList<>())
                .add(path.getFileName()));
    boolean hadFolders = false;
    for (Map.Entry<Path, List<Path>> entry : byParent.entrySet()) {
      try (OpenFolder parent = reach(entry.getKey())) {
        if (parent != null && !parent.isHeld() && check != UNCHECKED) {
          deleteUnheld(parent, entry.getValue(), check);
          continue;
        }
        check.run();
        hadFolders |= parent != null && delete(parent, entry.getValue());
      }
    }
    if (hadFolders) {
      empty();
    }
  }

  /**
   * Moves the entries into a folder with a random name that was made before the check. A directory
   * that takes the parent's path later lacks that folder, so nothing goes from it.
   */
  static void deleteUnheld(OpenFolder parent, List<Path> names, Runnable check) throws IOException {
    // Another cleaner may take the folder for a killed one's.
    for (boolean hasLasted = false; !hasLasted; ) {
      Path aside = parent.path().resolve(ASIDE + UUID.randomUUID());
      try {
        Files.createDirectory(aside);
      } catch (NoSuchFileException parentIsGone) {
        check.run();
        return;
      }
      try {
        check.run();
        for (Path name : names) {
          try {
            Files.move(
                parent.path().resolve(name), aside.resolve(name), StandardCopyOption.ATOMIC_MOVE);
          } catch (NoSuchFileException gone) {
            // Another cleaner was first, or the folder is gone.
          }
        }
        hasLasted = Files.isDirectory(aside);
        if (hasLasted) {
          LocalFiles.syncFolder(parent.path());
        }
      } finally {
        tryToDeleteAll(parent, aside.getFileName());
      }
    }
  }

  /** Deletes a folder if it holds nothing. */
  void deleteIfEmpty(Path path) throws IOException {
    try (OpenFolder parent = reach(path.getParent())) {
      if (parent != null) {
        parent.deleteIfEmpty(path.getFileName());
      }
    }
  }

  /** Finishes what killed processes began to delete, here and in these folders. */
  void finish(List<Path> parents) throws IOException {
    empty();
    for (Path path : parents) {
      for (String name : Objects.requireNonNullElse(path.toFile().list(), new String[0])) {
        if (name.startsWith(ASIDE) && OURS.matcher(name.substring(ASIDE.length())).matches()) {
          // Its move must be durable first, or half of it could come back under its old name.
          LocalFiles.syncFolder(path);
          try (OpenFolder parent = reach(path)) {
            if (parent != null) {
              tryToDeleteAll(parent, Path.of(name));
            }
          }
        }
      }
    }
  }

  /** Returns whether a folder was among them. */
  private boolean delete(OpenFolder parent, List<Path> names) throws IOException {
    boolean hadFolders = false;
    List<Path> aside = new ArrayList<>();
    for (Path name : names) {
      if (!parent.isFolder(name)) {
        parent.deleteFile(name);
        continue;
      }
      hadFolders = true;
      // An empty folder goes in one step as it is.
      if (!parent.deleteIfEmpty(name)) {
        moveAway(parent, name).ifPresent(aside::add);
      }
    }
    if (hadFolders) {
      LocalFiles.syncFolder(parent.path());
    }
    aside.forEach(hidden -> tryToDeleteAll(parent, hidden));
    return hadFolders;
  }

  /**
   * Opens a folder, or returns null if it is missing or a link lies on the way. One of the store's
   * top folders may be a link, as may the store itself: that is where its operator has put the
   * store's own files.
   */
  private OpenFolder reach(Path path) throws IOException {
    Path root = folder.getParent();
    String name = root.relativize(path).toString();
    try {
      if (!path.startsWith(root)
          || name.isEmpty()
          || name.equals(Folders.LOGS)
          || Folders.DATA.contains(name)) {
        return OpenFolder.at(path);
      }
      try (OpenFolder parent = reach(path.getParent())) {
        return parent == null ? null : parent.open(path.getFileName());
      }
    } catch (NoSuchFileException | NotDirectoryException notThere) {
      return null;
    }
  }

  /** Returns what the folder is called now, unless it is in the trash folder, or it is gone. */
  private Optional<Path> moveAway(OpenFolder parent, Path doomed) throws IOException {
    if (Files.isSymbolicLink(folder)) {
      throw new IOException(folder + " is a link, which clean-up does not follow; remove it");
    }
    String name = UUID.randomUUID().toString();
    // Without its parents, since the path of a store that has been moved away must stay free.
    boolean isNew = folder.toFile().mkdir();
    try (OpenFolder trash = reach(folder)) {
      if (trash != null) {
        if (isNew) {
          ownership.closeToGroup(folder);
        }
        parent.move(doomed, trash, Path.of(name));
        return Optional.empty();
      }
    } catch (IOException e) {
      // It is on another file system, or there is no room.
    }
    try {
      parent.move(doomed, parent, Path.of(ASIDE + name));
      return Optional.of(Path.of(ASIDE + name));
    } catch (NoSuchFileException gone) {
      // Another cleaner was first.
      return Optional.empty();
    }
  }

  /** Others may empty the trash too, and what stays in it now goes the next time. */
  private void empty() {
    try (OpenFolder trash = reach(folder)) {
      for (Path name : trash == null ? List.<Path>of() : trash.names()) {
        if (OURS.matcher(name.toString()).matches()) {
          tryToDeleteAll(trash, name);
        }
      }
    } catch (IOException e) {
      // The next time.
    }
  }

  private static void tryToDeleteAll(OpenFolder parent, Path name) {
    try {
      if (!parent.isFolder(name)) {
        parent.deleteFile(name);
        return;
      }
      try (OpenFolder inner = parent.open(name)) {
        inner.names().forEach(entry -> tryToDeleteAll(inner, entry));
      }
    } catch (IOException e) {
      // What is left goes the next time.
    }
    parent.deleteIfEmpty(name);
  }
}
