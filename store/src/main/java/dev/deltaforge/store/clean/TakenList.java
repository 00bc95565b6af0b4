package dev.deltaforge.store.clean;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.BatchLog;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The taken files that one try at a batch has read. It is saved beside them before the batch is
 * offered, and counts only if the batch log says that this very try was accepted.
 *
 * @param upload the try's own upload. A retry reads files that lie in an earlier try's upload
 * @param files the files, links and folders, by their paths within the upload that holds them
 */
public record TakenList(String batchId, String upload, Map<String, FileStatus> files) {
  private static final String SUFFIX = ".taken";

  /** Saves the list, unless {@code holder} was given up, in which case its files go back. */
  public void saveIn(Storage storage, String holder) {
    storage.putIfAbsent(
        holder + "/" + Folders.nameOf(upload) + SUFFIX,
        EntryFile.encode(0, 0, new byte[0], SavedJson.write(this)));
  }

  /** Returns the paths that the try which took a file or folder has listed of it, if any. */
  public static List<String> listedUnder(Storage storage, String taken) {
    String holder = Folders.parentOf(taken);
    return read(storage, holder + "/" + Folders.nameOf(holder) + SUFFIX).stream()
        .flatMap(list -> list.files.keySet().stream())
        .map(file -> holder + "/" + file)
        .filter(path -> (path + "/").startsWith(taken + "/"))
        .toList();
  }

  /** Without its list a file is returned to the inbox, which loses nothing. */
  private static Optional<TakenList> read(Storage storage, String path) {
    try (EntryFile file = new EntryFile(storage, path, 0)) {
      return Optional.of(SavedJson.read(file.body(), TakenList.class));
    } catch (DamagedFileException e) {
      return Optional.empty();
    }
  }

  private static boolean isList(String path) {
    return path.endsWith(SUFFIX) && !TakenFiles.isTaken(path);
  }

  /** Returns the files in {@code holder} that are known to be part of an accepted batch. */
  static Map<String, FileStatus> acceptedIn(Storage storage, BatchLog batches, String holder) {
    for (String name : storage.list(holder)) {
      if (!isList(holder + "/" + name)) {
        continue;
      }
      TakenList list = read(storage, holder + "/" + name).orElse(null);
      if (list != null
          && batches
              .receipt(list.batchId)
              .filter(it -> it.upload().equals(list.upload))
              .isPresent()) {
        return list.files;
      }
    }
    return Map.of();
  }
}
