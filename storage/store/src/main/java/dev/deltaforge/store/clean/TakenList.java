package dev.deltaforge.store.clean;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.zset.io.OpenFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The taken files that one try at a batch has read. It is saved beside them before the batch is
 * offered, and counts only if the batch log says that this very try was accepted.
 *
 * @param upload the try's own upload. A retry reads files that lie in an earlier try's upload
 * @param files the files, links and folders, by their paths within the upload that holds them
 * @param checksums those of the files' contents. An earlier release saved none
 * @param content identifies the batch's input and lines. Null if an earlier release saved the list
 */
public record TakenList(
    String batchId,
    String upload,
    Map<String, FileStatus> files,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> checksums,
    String content) {
  private static final String SUFFIX = ".taken";

  static final TakenList NONE = new TakenList("", "", Map.of(), Map.of(), null);

  /** Stands for a list that could not be read, and that may be the accepted one. */
  static final TakenList UNREADABLE = new TakenList("?", "", Map.of(), Map.of(), null);

  public TakenList {
    checksums = Objects.requireNonNullElse(checksums, Map.of());
  }

  /** Returns the CRC32C of a file's first bytes. */
  public static long checksumOf(Storage storage, String path, long bytes) {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(bytes, 1 << 20)];
    try (OpenFile file = storage.open(path)) {
      for (long at = 0; at < bytes; at += buffer.length) {
        int length = (int) Math.min(buffer.length, bytes - at);
        file.read(at, buffer, 0, length);
        crc.update(buffer, 0, length);
      }
    }
    return crc.getValue();
  }

  /** Returns whether a listed file, which has this status now, is the one that was read. */
  boolean isUnchanged(Storage storage, String holder, String name, FileStatus now) {
    FileStatus read = files.get(name);
    Long checksum = checksums.get(name);
    return now.equals(read)
        || (checksum == null
            ? now.mayBeUnchangedSince(read)
            // A restored file has a new time, and may get its old id again.
            : now.kind() == read.kind()
                && now.bytes() == read.bytes()
                && checksum == checksumOf(storage, holder + "/" + name, now.bytes()));
  }

  /** Saves the list, unless {@code holder} was given up, in which case its files go back. */
  public void saveIn(Storage storage, String holder) {
    storage.putIfAbsent(
        holder + "/" + Folders.nameOf(upload) + SUFFIX,
        EntryFile.encode(0, 0, new byte[0], SavedJson.write(this)));
  }

  /** Returns the paths that the try which took a file or folder has listed of it, if any. */
  public static List<String> listedUnder(Storage storage, String taken) {
    String holder = Folders.parentOf(taken);
    return ofTaker(storage, taken).stream()
        .flatMap(list -> list.files.keySet().stream())
        .map(file -> holder + "/" + file)
        .filter(path -> (path + "/").startsWith(taken + "/"))
        .toList();
  }

  /** Returns the list of the try that took a file or folder, if that still lies in its upload. */
  public static Optional<TakenList> ofTaker(Storage storage, String taken) {
    String holder = Folders.parentOf(taken);
    return TakenFiles.isTaken(taken)
        ? read(storage, holder + "/" + Folders.nameOf(holder) + SUFFIX)
        : Optional.empty();
  }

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
  static TakenList acceptedIn(Storage storage, BatchLog batches, String holder) {
    TakenList otherwise = NONE;
    for (String name : storage.list(holder)) {
      if (!isList(holder + "/" + name)) {
        continue;
      }
      TakenList list = read(storage, holder + "/" + name).orElse(null);
      if (list == null) {
        otherwise = UNREADABLE;
      } else if (batches
          .receipt(list.batchId)
          .filter(it -> it.upload().equals(list.upload))
          .isPresent()) {
        return list;
      }
    }
    return otherwise;
  }
}
