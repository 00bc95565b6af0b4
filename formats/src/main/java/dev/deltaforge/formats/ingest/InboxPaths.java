package dev.deltaforge.formats.ingest;

import static dev.deltaforge.protocol.LocalPaths.real;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds out what lies in a store's inbox. A place has many spellings, by links, mounts and short
 * URLs, so it asks whether a folder is the inbox, and not whether it is called so. For one thread.
 */
final class InboxPaths {
  private final Storage storage;
  private final boolean isLocal;
  private final Map<String, Boolean> isInbox = new HashMap<>();

  InboxPaths(Storage storage) {
    this.storage = storage;
    isLocal = !BatchFiles.isUrl(storage.location());
  }

  /**
   * Returns the path within the store of a location that a batch can take from the inbox. A link at
   * its end stands for itself. An inbox that is a link may be on another disk, so nothing is taken.
   */
  Optional<String> pathOf(String location) {
    BatchFiles.checkNamed(location);
    if (BatchFiles.isUrl(location) == isLocal) {
      return Optional.empty();
    } else if (!isLocal) {
      return below(location.replaceFirst("/+$", "")).map(InboxPaths::pathOfEntry);
    } else if (Files.isSymbolicLink(local(Folders.INBOX))) {
      return Optional.empty();
    }
    Path path = Path.of(location).toAbsolutePath();
    Path named =
        Files.isSymbolicLink(path)
            ? real(path.getParent()).resolve(path.getFileName())
            : real(path);
    return below(named.toString()).map(InboxPaths::pathOfEntry);
  }

  /** As {@link #pathOf}, but it follows no link below the inbox, and refuses all else. */
  String plainPathOf(String location) {
    return below(location.replaceFirst("/+$", ""))
        .map(InboxPaths::pathOfEntry)
        .orElseThrow(
            () ->
                new BatchRefusedException(
                    ErrorCode.BAD_USAGE, location + " is not in the store's inbox."));
  }

  /**
   * Returns the path within the store of a local file that is in the inbox, or named through it.
   */
  Optional<String> pathBehind(Path file) {
    return isLocal && Files.isRegularFile(file)
        ? below(real(file.toAbsolutePath()).toString())
            .or(
                () ->
                    below(BatchFiles.fullName(file))
                        .filter(rest -> Files.isRegularFile(local(pathOfEntry(rest)))))
            .map(InboxPaths::pathOfEntry)
        : Optional.empty();
  }

  /** Returns the name by which a location that has this path is ordered in its batch. */
  String fullName(String location, String path) {
    return isLocal ? BatchFiles.fullName(Path.of(location)) : storage.location() + "/" + path;
  }

  /** Returns whether a path is a link that would lead elsewhere once it was moved. */
  boolean isRelativeLink(String path) {
    try {
      return isLocal && !Files.readSymbolicLink(local(path)).isAbsolute();
    } catch (IOException noLink) {
      return false;
    }
  }

  /** Returns what follows the inbox in a location. */
  private Optional<String> below(String location) {
    String full = location + "/";
    for (int end = full.indexOf('/', 1); end > 0; end = full.indexOf('/', end + 1)) {
      if (isInbox.computeIfAbsent(full.substring(0, end), this::isTheInbox)) {
        return Optional.of(location.substring(Math.min(end + 1, location.length())));
      }
    }
    return Optional.empty();
  }

  private boolean isTheInbox(String folder) {
    if (isLocal) {
      try {
        return Files.isSameFile(Path.of(folder), local(Folders.INBOX));
      } catch (IOException missing) {
        return Path.of(folder).equals(real(local(Folders.INBOX)));
      }
    } else if (!folder.matches(".*://.*/" + Folders.INBOX)) {
      return false;
    } else if (folder.equals(storage.location() + "/" + Folders.INBOX)) {
      return true;
    }
    // The paths must match too, since the files in a snapshot of HDFS have their originals' ids.
    try (Storage other = Storage.at(folder.substring(0, folder.lastIndexOf('/') + 1))) {
      return withoutHost(other).equals(withoutHost(storage))
          && other.status(Folders.LOGS).equals(storage.status(Folders.LOGS));
    }
  }

  private static String withoutHost(Storage storage) {
    return storage.location().replaceFirst("://[^/]*", "://");
  }

  private Path local(String path) {
    return Path.of(storage.location(), path);
  }

  private static String pathOfEntry(String entry) {
    if (List.of(entry.split("/", -1)).stream().anyMatch(name -> name.matches("\\.{0,2}"))) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          "Name a file or folder inside the inbox, not '%s'.".formatted(entry));
    }
    return Folders.INBOX + "/" + entry;
  }
}
