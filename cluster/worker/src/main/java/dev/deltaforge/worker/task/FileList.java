package dev.deltaforge.worker.task;

import dev.deltaforge.store.io.Folders;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One worker's files.
 *
 * @param own those of the shards that it runs
 * @param standby those of shards that it may have to take over. Kept input is left out, as it is
 *     large and seldom probed
 */
public record FileList(List<FileToCache> own, List<FileToCache> standby) implements Serializable {
  public static final FileList NONE = new FileList(List.of(), List.of());

  /** Returns lists to add to. */
  public static FileList empty() {
    return new FileList(new ArrayList<>(), new ArrayList<>());
  }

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

  /** Returns the standby files, or none if they might push other derived files out of the cache. */
  public List<FileToCache> standbyWithin(long cacheBytes) {
    long bytes =
        Stream.concat(own.stream(), standby.stream())
            .filter(file -> Folders.isDerived(file.path()))
            .mapToLong(FileToCache::length)
            .sum();
    return bytes <= cacheBytes / 2 ? standby : List.of();
  }
}
