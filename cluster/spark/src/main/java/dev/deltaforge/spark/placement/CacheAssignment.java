package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.store.io.Folders;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides which files each executor should cache, and tracks which executors have yet to be told.
 * Thread-safe.
 */
public final class CacheAssignment {
  /** Of a file that spans more shards, each would use too little. */
  private static final int MOST_SHARDS = 2;

  /**
   * One executor's files.
   *
   * @param own those of the shards that it runs
   * @param standby those of shards that it may have to take over. Kept input is left out, as it is
   *     large and seldom probed
   */
  public record FileList(List<FileToCache> own, List<FileToCache> standby) implements Serializable {
    static final FileList NONE = new FileList(List.of(), List.of());

    public boolean isEmpty() {
      return own.isEmpty() && standby.isEmpty();
    }

    /** Returns as many of the first own files as a cache of this size has room for. */
    public List<FileToCache> ownWithin(long cacheBytes) {
      long room =
          cacheBytes - standbyWithin(cacheBytes).stream().mapToLong(FileToCache::length).sum();
      int count = 0;
      while (count < own.size() && own.get(count).length() <= room) {
        room -= own.get(count++).length();
      }
      return own.subList(0, count);
    }

    /**
     * Returns the standby files, or none if they might push other derived files out of the cache.
     */
    public List<FileToCache> standbyWithin(long cacheBytes) {
      long bytes =
          Stream.concat(own.stream(), standby.stream())
              .filter(file -> Folders.isDerived(file.path()))
              .mapToLong(FileToCache::length)
              .sum();
      return bytes <= cacheBytes / 2 ? standby : List.of();
    }
  }

  private List<FileToCache> files = List.of();
  private ShardAssignment assignedWith;
  private final Map<String, FileList> unsent = new HashMap<>();

  /** Replaces the files. */
  public synchronized void want(List<FileToCache> files) {
    this.files = files;
    assignedWith = null;
  }

  synchronized boolean isEmpty() {
    return files.isEmpty();
  }

  /** Returns all of an executor's files if they may have changed since it last asked, else none. */
  synchronized FileList updateFor(String executor, ShardAssignment assignment) {
    if (assignedWith != assignment) {
      assign(assignment);
    }
    FileList update = unsent.remove(executor);
    return update == null ? FileList.NONE : update;
  }

  private void assign(ShardAssignment assignment) {
    assignedWith = assignment;
    unsent.clear();
    Shards shards = assignment.shards();
    for (FileToCache file : files) {
      int first = shards.of(file.firstPartition());
      int last = shards.of(file.lastPartition());
      for (int shard = first; shard <= last && last - first < MOST_SHARDS; shard++) {
        List<String> preferred = assignment.executors(shard, shards.count());
        filesOf(preferred).ifPresent(list -> list.own().add(file));
        if (Folders.isDerived(file.path())) {
          Stream.of(assignment.standby(shard, shards.count()), assignment.successor(shard))
              .filter(other -> !other.equals(preferred))
              .forEach(other -> filesOf(other).ifPresent(list -> list.standby().add(file)));
        }
      }
    }
  }

  /** A worker's executors share a cache, which the first of them fills. */
  private Optional<FileList> filesOf(List<String> executors) {
    return executors.stream()
        .findFirst()
        .map(
            first ->
                unsent.computeIfAbsent(
                    first, id -> new FileList(new ArrayList<>(), new ArrayList<>())));
  }
}
