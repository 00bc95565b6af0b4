package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.FileState;
import dev.deltaforge.store.clean.TakenList;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One file or folder that a batch takes from the inbox, as it was before it was read.
 *
 * @param found where it was read
 * @param name what the upload calls it
 * @param place where it lies once it is taken, which is {@code found} if an earlier try took it, or
 *     if it stays in the inbox
 * @param entries its data files, links and folders, by what follows {@code found} in their paths
 * @param files the files that were read, those behind links included
 */
record ClaimedPath(
    String found,
    String name,
    String place,
    Map<String, FileStatus> entries,
    List<StoredFile> files) {

  /** Returns the {@link #entries} that a path has now. */
  static Map<String, FileStatus> entriesOf(Storage storage, String path) {
    Map<String, FileStatus> entries = new HashMap<>();
    storage.walk(
        path,
        entry -> BatchFiles.isData(Folders.nameOf(entry)),
        (entry, status) -> entries.put(entry.substring(path.length()), status));
    return entries;
  }

  boolean isToBeMoved() {
    return !found.equals(place);
  }

  /** Returns the checksums of its files, by the paths that they have once it is taken. */
  Map<String, Long> checksums(Storage storage) {
    Map<String, Long> checksums = new HashMap<>();
    entries.forEach(
        (rest, status) -> {
          if (status.kind() == FileStatus.Kind.FILE) {
            checksums.put(
                place + rest, TakenList.checksumOf(storage, found + rest, status.bytes()));
          }
        });
    return checksums;
  }

  /** Throws if a file has come, gone or changed where it was read. */
  void checkUnchanged(Storage storage) {
    Map<String, FileStatus> now = entriesOf(storage, found);
    if (!now.keySet().equals(entries.keySet())
        || !isAllIn(now)
        || !FileSources.under(storage, found).equals(files)) {
      throw changed();
    }
  }

  /** Looks again after the rename, since until then a producer could replace a file by its name. */
  void checkTaken(Storage storage) {
    if (!isAllIn(entriesOf(storage, place))) {
      throw changed();
    }
  }

  DeltaForgeException changed() {
    return FileState.changed(found);
  }

  private boolean isAllIn(Map<String, FileStatus> now) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getValue().kind() != FileStatus.Kind.FOLDER)
        .allMatch(entry -> entry.getValue().equals(now.get(entry.getKey())));
  }
}
