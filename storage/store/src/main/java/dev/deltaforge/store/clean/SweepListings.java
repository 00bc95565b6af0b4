package dev.deltaforge.store.clean;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import java.util.Set;

/** The listings that all sweeps use. Each gives whole paths. */
final class SweepListings {
  private SweepListings() {}

  /** Returns what the store itself has made in a folder. */
  static List<String> numberedIn(Storage storage, String folder) {
    return filesBesides(Set.of(), storage, folder).stream()
        .filter(path -> Folders.numberIn(path) >= 0)
        .toList();
  }

  static List<String> filesBesides(Set<String> live, Storage storage, String folder) {
    return storage.list(folder).stream()
        .map(name -> folder + "/" + name)
        .filter(path -> !live.contains(path))
        .toList();
  }
}
