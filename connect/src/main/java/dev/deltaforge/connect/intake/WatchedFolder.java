package dev.deltaforge.connect.intake;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.LocalFile;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The data files under a folder or a bucket's prefix. Links are followed, as {@code submit} does.
 */
record WatchedFolder(Storage storage) {
  private static final Pattern UNFINISHED =
      Pattern.compile(
          "(?i)\\.(tmp|temp|part|partial|filepart|open|inprogress|crdownload|_COPYING_)$");

  /**
   * A file whose writer this process might not see counts as finished after so long without a
   * change.
   */
  private static final Duration QUIET = Duration.ofMinutes(1);

  /** A file as it was at one moment. */
  record Found(String path, FileStatus status) {}

  /** Visits each file whose name is that of finished data, in no order. */
  void forEach(Consumer<Found> visitor) {
    if (storage.folders().isPresent()
        && (storage.stamp("").isEmpty() || storage.size("").isPresent())) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "There is no folder %s.".formatted(storage.location()));
    }
    walk("", visitor);
  }

  /** Returns those that have no writer and are still as they were found. */
  List<Found> finishedAmong(List<Found> files) {
    List<String> paths = files.stream().map(Found::path).toList();
    // The checks after this one search all the machine's processes.
    Set<String> closed =
        Set.copyOf(storage.inbox().map(it -> it.surelyClosed(paths)).orElse(List.of()));
    List<Found> unsure = files.stream().filter(it -> !closed.contains(it.path)).toList();
    Set<String> open =
        new HashSet<>(storage.openForWriting(unsure.stream().map(Found::path).toList()));
    long recent = TimeUnit.MILLISECONDS.toNanos(Instant.now().minus(QUIET).toEpochMilli());
    List<String> young =
        unsure.stream().filter(it -> it.status.modifiedNanos() > recent).map(Found::path).toList();
    storage.inbox().ifPresent(inbox -> open.addAll(inbox.mayHaveUnseenWriters(young)));
    return storage
        .each(
            files,
            file ->
                open.contains(file.path)
                    ? Optional.<Found>empty()
                    : find(file.path).filter(now -> now.status.bytes() == file.status.bytes()))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Throws unless each file is still as it was found. */
  void checkUnchanged(List<Found> files) {
    int changed =
        storage.each(files, file -> find(file.path).equals(Optional.of(file))).indexOf(false);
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
  String markOf(Found file) {
    long version = storage.folders().isPresent() ? file.status.modifiedNanos() : file.status.id();
    return Long.toString(file.status.bytes(), 36) + " " + Long.toString(version, 36);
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

  String nameOf(String path) {
    return storage.location().replaceFirst("/?$", "/") + path;
  }

  private void walk(String folder, Consumer<Found> visitor) {
    storage.describeEach(
        folder,
        name -> BatchFiles.isData(name) && !UNFINISHED.matcher(name).find(),
        (name, listed) -> {
          String path = folder.isEmpty() ? name : folder + "/" + name;
          FileStatus status = behindLinks(path, listed);
          if (status.kind() == FileStatus.Kind.FOLDER) {
            walk(path, visitor);
          } else {
            visitor.accept(new Found(path, status));
          }
        });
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
