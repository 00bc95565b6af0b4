package dev.deltaforge.connect.intake;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.ChecksummedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.LocalFile;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Inbox;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The data files under a folder or a bucket's prefix. Links are followed, as {@code submit} does.
 *
 * @param isRenamed whether the operator vouches that a file gets its name only once it is finished
 * @param hasSortedNames whether the operator vouches that a later file has a later name
 */
record WatchedFolder(Storage storage, boolean isRenamed, boolean hasSortedNames) {
  static final String RENAMED = "renamed";
  static final String SORTED_NAMES = "sorted_names";

  /** Of the endings of unfinished files, these alone are no likely end of a partition's value. */
  private static final Pattern UNFINISHED_PARTITION =
      Pattern.compile("(?i)\\.(tmp|inprogress|_COPYING_)$");

  private static final Pattern UNFINISHED =
      Pattern.compile(
          "(?i)\\.(tmp|temp|part|partial|filepart|open|inprogress|crdownload|_COPYING_)$");

  /** A file as it was at one moment. */
  record Found(String path, FileStatus status) {}

  /** Whether a file can be taken. */
  enum Readiness {
    FINISHED("is finished"),
    OPEN("is open for writing"),
    CHANGING("changed while the folder was listed"),
    UNSEEN("may have a writer that this process cannot see");

    /** Follows a file's name in a message. */
    final String reason;

    Readiness(String reason) {
      this.reason = reason;
    }
  }

  /** Returns whether any name in a path ends like that of an unfinished file. */
  static boolean hasUnfinishedName(String path) {
    return Stream.of(path.split("/")).anyMatch(UNFINISHED.asPredicate());
  }

  void checkIsThere() {
    if (storage.folders().isPresent()
        && (storage.stamp("").isEmpty() || storage.size("").isPresent())) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "There is no folder %s.".formatted(storage.location()));
    }
  }

  /** Returns the folder's inode, if it is local, and its location. */
  String identity() throws IOException {
    return (BatchFiles.isUrl(storage.location())
            ? "-"
            : Files.getAttribute(Path.of(nameOf("")), "unix:ino"))
        + " "
        + nameOf("");
  }

  boolean hasPathOf(String identity) {
    return identity.split(" ", 2)[1].equals(nameOf(""));
  }

  /**
   * Visits each file whose name is that of finished data. Each run of so many files is in the order
   * of the paths, in which their marks cost least.
   */
  void forEachByPath(int run, Consumer<Found> visitor, Consumer<String> unfinished) {
    List<Found> listed = new ArrayList<>();
    Runnable flush =
        () -> {
          listed.sort(Comparator.comparing(Found::path));
          listed.forEach(visitor);
          listed.clear();
        };
    walk(
        "",
        file -> {
          listed.add(file);
          if (listed.size() == run) {
            flush.run();
          }
        },
        unfinished);
    flush.run();
  }

  /** Says of each file whether it has no writer, and is still as it was found. */
  List<Readiness> readinessOf(List<Found> files) {
    List<String> paths = files.stream().map(Found::path).toList();
    // The checks after this one search all the machine's processes.
    Set<String> closed =
        Set.copyOf(storage.inbox().map(it -> it.surelyClosed(paths)).orElse(List.of()));
    List<Found> unsure = files.stream().filter(it -> !closed.contains(it.path)).toList();
    Set<String> open =
        new HashSet<>(storage.openForWriting(unsure.stream().map(Found::path).toList()));
    Set<String> unseen = new HashSet<>();
    if (!isRenamed && storage.inbox().isPresent()) {
      Inbox local = storage.inbox().get();
      unseen.addAll(local.mayHaveUnseenWriters(unsure.stream().map(Found::path).toList()));
      // A writer may have closed its file since the first check.
      local.surelyClosed(List.copyOf(unseen)).forEach(unseen::remove);
    }
    return storage.each(
        files,
        file ->
            open.contains(file.path)
                ? Readiness.OPEN
                : isAsFound(file)
                    ? unseen.contains(file.path) ? Readiness.UNSEEN : Readiness.FINISHED
                    : Readiness.CHANGING);
  }

  /** Throws unless each file is still as it was found. */
  void checkUnchanged(List<Found> files) {
    int changed = storage.each(files, this::isAsFound).indexOf(false);
    if (changed >= 0) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "%s changed while it was read, so it has not been taken yet."
              .formatted(nameOf(files.get(changed).path)));
    }
  }

  Optional<Found> find(String path) {
    return storage.status(path).map(status -> new Found(path, behindLinks(path, status)));
  }

  /**
   * Tells a file's content from a later one. An inode is left out, so that a folder can be moved to
   * another disk.
   */
  String stampOf(Found file) {
    long version = storage.folders().isPresent() ? file.status.modifiedNanos() : file.status.id();
    return Long.toString(file.status.bytes(), 36) + " " + Long.toString(version, 36);
  }

  boolean hasSizeOf(Found file, String stamp) {
    return stamp.startsWith(Long.toString(file.status.bytes(), 36) + " ");
  }

  /** Returns the time in a stamp. An object's stamp has none, so its present time stands in. */
  long timeOf(String path, String stamp) {
    return storage.folders().isPresent()
        ? Long.parseLong(stamp.substring(stamp.indexOf(' ') + 1), 36)
        : find(path).map(it -> it.status.modifiedNanos()).orElse(0L);
  }

  /** Reads a file in this process. One that cannot be decompressed has no checksum. */
  String checksumOf(Found file) {
    try {
      String checksum = new ChecksummedFile(toRead(List.of(file)).get(0)).checksum();
      checkUnchanged(List.of(file));
      return checksum;
    } catch (IOException e) {
      return FileMark.NO_CHECKSUM;
    }
  }

  List<FileSource> toRead(List<Found> files) {
    return storage.each(
        files,
        file ->
            BatchFiles.isUrl(storage.location())
                ? new StoredFile(
                        storage.location(),
                        file.path,
                        file.status.bytes(),
                        storage.stamp(file.path).orElse(0))
                    .withChecksum()
                : new LocalFile(nameOf(file.path), /* needsChecksum= */ true));
  }

  /** Takes a path within the folder, or a file's whole name. */
  String pathOf(String name) {
    return name.startsWith(nameOf("")) ? name.substring(nameOf("").length()) : name;
  }

  String nameOf(String path) {
    return storage.location().replaceFirst("/?$", "/") + path;
  }

  /**
   * A bucket's listing may have a finer time than its objects' headers, which the stamp ignores.
   */
  private boolean isAsFound(Found file) {
    return find(file.path)
        .filter(now -> now.status.id() == file.status.id() && stampOf(now).equals(stampOf(file)))
        .isPresent();
  }

  private void walk(String folder, Consumer<Found> visitor, Consumer<String> unfinished) {
    storage.describeEach(
        folder,
        BatchFiles::isData,
        (name, listed) -> {
          String path = folder.isEmpty() ? name : folder + "/" + name;
          if (UNFINISHED.matcher(name).find() && !isPartition(name, path, listed)) {
            unfinished.accept(path);
            return;
          }
          FileStatus status = behindLinks(path, listed);
          if (status.kind() == FileStatus.Kind.FOLDER) {
            walk(path, visitor, unfinished);
          } else {
            visitor.accept(new Found(path, status));
          }
        });
  }

  /** Returns whether it is a folder such as {@code event=mail.open}. */
  private boolean isPartition(String name, String path, FileStatus listed) {
    return name.contains("=")
        && !UNFINISHED_PARTITION.matcher(name).find()
        && behindLinks(path, listed).kind() == FileStatus.Kind.FOLDER;
  }

  private FileStatus behindLinks(String path, FileStatus status) {
    if (status.kind() != FileStatus.Kind.LINK) {
      return status;
    }
    try {
      var target = Files.readAttributes(Path.of(nameOf(path)), BasicFileAttributes.class);
      if (target.isOther()) {
        throw BatchFiles.unreadable(nameOf(path), "it is neither a file nor a folder", null);
      }
      return new FileStatus(
          target.isDirectory() ? FileStatus.Kind.FOLDER : FileStatus.Kind.FILE,
          target.size(),
          status.id(),
          target.lastModifiedTime().to(TimeUnit.NANOSECONDS));
    } catch (IOException e) {
      throw BatchFiles.unreadable(nameOf(path), "it is a link that leads nowhere", e);
    }
  }
}
