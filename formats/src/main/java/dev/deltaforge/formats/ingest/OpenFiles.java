package dev.deltaforge.formats.ingest;

import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.FileState;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Looks for the writers of a batch's local files. A file that is half written can look whole. */
public final class OpenFiles {
  /** A process that is being started holds its parent's descriptors for a moment. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private OpenFiles() {}

  /** Throws if a file at these locations has a writer, which a server could not tell. */
  public static void refuseAmong(List<String> locations) {
    if (locations.stream().noneMatch(BatchFiles::isUrl)) {
      statesIfClosed(BatchFiles.of(locations.stream().map(Path::of).toList()));
    }
  }

  /** Describes those of the files that are no pipes, and throws if one of them has a writer. */
  static List<FileState> statesIfClosed(List<Path> files) {
    List<FileState> states = files.stream().flatMap(OpenFiles::named).map(FileState::of).toList();
    if (states.isEmpty()) {
      return states;
    }
    Path root = states.get(0).file().getRoot();
    List<String> paths = states.stream().map(it -> root.relativize(it.file()).toString()).toList();
    try (LocalStorage disk = new LocalStorage(root)) {
      // The second check searches all the machine's processes.
      if (!disk.surelyClosed(paths).equals(paths) && !disk.openForWriting(paths).isEmpty()) {
        LockSupport.parkNanos(GRACE_NANOS);
        FileSources.checkNoWriter(disk, paths, root.toString());
        states.forEach(FileState::checkUnchanged);
      }
    }
    return states;
  }

  /** A file without a name, such as a shell's here-document, stands for a pipe. */
  private static Stream<Path> named(Path file) {
    try {
      return Stream.of(file.toRealPath()).filter(Files::isRegularFile);
    } catch (IOException nameless) {
      return Stream.empty();
    }
  }
}
