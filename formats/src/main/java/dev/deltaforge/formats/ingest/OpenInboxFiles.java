package dev.deltaforge.formats.ingest;

import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.LocalPaths;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Looks for the writers of inbox files that are to be uploaded, which a server cannot do. */
public final class OpenInboxFiles {
  private OpenInboxFiles() {}

  /** Throws if a file at these locations lies in a local store's inbox, and has a writer. */
  public static void refuseAmong(List<String> locations) {
    if (locations.stream().anyMatch(BatchFiles::isUrl)) {
      return;
    }
    Map<Path, List<String>> byStore = new HashMap<>();
    for (Path file : BatchFiles.of(locations.stream().map(Path::of).toList())) {
      if (Files.isRegularFile(file) && !add(LocalPaths.absolute(file), byStore)) {
        try {
          add(file.toRealPath(), byStore);
        } catch (IOException e) {
          throw BatchFiles.unreadable(file.toString(), "it is not there", e);
        }
      }
    }
    byStore.forEach(
        (root, files) -> {
          try (Storage storage = new LocalStorage(root)) {
            FileSources.checkNoWriter(storage, files);
          }
        });
  }

  /** Returns whether the path leads through an inbox. */
  private static boolean add(Path file, Map<Path, List<String>> byStore) {
    for (Path folder = file.getParent(); folder != null; folder = folder.getParent()) {
      if (folder.endsWith(Folders.INBOX)
          && Files.isDirectory(folder.resolveSibling(Folders.LOGS))
          && Files.isRegularFile(file)) {
        Path root = folder.getParent();
        byStore
            .computeIfAbsent(root, any -> new ArrayList<>())
            .add(root.relativize(file).toString());
        return true;
      }
    }
    return false;
  }
}
