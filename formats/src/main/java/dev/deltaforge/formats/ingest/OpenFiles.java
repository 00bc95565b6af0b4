package dev.deltaforge.formats.ingest;

import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.FileState;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Looks for the writers of local files. A file that is half written can look whole. */
public final class OpenFiles {
  private OpenFiles() {}

  /** Throws if a file at these locations has a writer, which a server could not tell. */
  public static void refuseAmong(List<String> locations) {
    if (locations.stream().noneMatch(BatchFiles::isUrl)) {
      statesIfClosed(BatchFiles.of(locations.stream().map(Path::of).toList()));
    }
  }

  /** Describes those of the files that are no pipes, and throws if one of them has a writer. */
  static List<FileState> statesIfClosed(List<Path> files) {
    List<FileState> states = FileState.ofAllButPipes(files);
    FileState.checkClosed(states, () -> search(states));
    return states;
  }

  /** Returns one of the files that has a writer which does not soon leave. */
  public static Optional<Path> withWriter(List<FileState> states) {
    return search(states).flatMap(open -> FileState.afterGrace(() -> search(states)));
  }

  private static Optional<Path> search(List<FileState> states) {
    if (states.isEmpty()) {
      return Optional.empty();
    }
    Path root = states.get(0).file().getRoot();
    List<String> paths = states.stream().map(it -> root.relativize(it.file()).toString()).toList();
    try (LocalStorage disk = new LocalStorage(root)) {
      // The second check searches all the machine's processes.
      return disk.surelyClosed(paths).equals(paths)
          ? Optional.empty()
          : disk.openForWriting(paths).stream().map(root::resolve).findFirst();
    }
  }
}
