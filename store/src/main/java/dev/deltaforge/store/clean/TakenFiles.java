package dev.deltaforge.store.clean;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Files and folders that an upload has taken from the inbox, and that may be the only copy.
 *
 * <p>Invariant: they are deleted only with an upload that an accepted batch names. From any other
 * upload they go back to the inbox.
 */
public final class TakenFiles {
  private TakenFiles() {}

  /** Returns where an upload puts what it takes under this name. */
  public static String pathIn(String upload, String name) {
    return upload + "/" + Folders.TAKEN + name;
  }

  /** Returns where the last thing that was taken under this name lies now. */
  public static Optional<String> find(Storage storage, String name) {
    Stream<String> held =
        Sweeps.numberedIn(storage, Folders.UPLOADS).stream()
            .sorted(Comparator.comparingLong(Folders::numberIn).reversed())
            .map(upload -> pathIn(upload, name));
    return held.filter(path -> storage.stamp(path).isPresent())
        .findFirst()
        .or(
            () ->
                storage.list(Folders.INBOX).stream()
                    .filter(entry -> entry.endsWith(Folders.TAKEN + name))
                    .max(Comparator.naturalOrder())
                    .map(entry -> Folders.INBOX + "/" + entry));
  }

  /**
   * Moves to the inbox what an upload took that no batch will ever name, and returns the folder
   * that is left to delete. The upload is renamed first, so that nothing more can arrive in it.
   */
  static Optional<String> giveBack(Storage storage, String abandoned) {
    String name = Folders.uniqueName(Folders.numberIn(abandoned));
    String sealed = Folders.UPLOADS + "/" + name;
    if (!storage.move(abandoned, sealed)) {
      return Optional.empty();
    }
    for (String entry : storage.confirm(() -> storage.list(sealed))) {
      String returned = "%s/unaccepted-%s-%s".formatted(Folders.INBOX, name, entry);
      if (entry.startsWith(Folders.TAKEN)
          && !(storage.makeFolder(Folders.INBOX) && storage.move(sealed + "/" + entry, returned))) {
        return Optional.empty();
      }
    }
    return Optional.of(sealed);
  }
}
