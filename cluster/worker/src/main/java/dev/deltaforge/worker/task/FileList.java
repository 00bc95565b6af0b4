package dev.deltaforge.worker.task;

import dev.deltaforge.store.io.Folders;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * One worker's files.
 *
 * @param own those of the shards that it runs
 * @param standby those of its partners' shards
 */
public record FileList(List<FileToCache> own, List<FileToCache> standby) implements Serializable {

  /** Returns lists to add to. */
  public static FileList empty() {
    return new FileList(new ArrayList<>(), new ArrayList<>());
  }

  /**
   * Returns what a cache of this size should fetch. Derived state comes first, since a run probes
   * that most, and of each kind the worker's own files. A quarter is left for what runs write.
   */
  public FileList within(long cacheBytes) {
    FileList chosen = empty();
    long room = cacheBytes - cacheBytes / 4;
    for (boolean isDerived : List.of(true, false)) {
      room = take(own, isDerived, room, chosen.own);
      room = take(standby, isDerived, room, chosen.standby);
    }
    return chosen;
  }

  private static long take(
      List<FileToCache> files, boolean isDerived, long room, List<FileToCache> into) {
    long left = room;
    for (FileToCache file : files) {
      if (Folders.isDerived(file.path()) == isDerived && file.length() <= left) {
        into.add(file);
        left -= file.length();
      }
    }
    return left;
  }
}
