package dev.deltaforge.worker.task;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A file of the state, up to its last byte in use, which the preferred workers of its partitions
 * should cache.
 */
public record FileToCache(String path, long length, int firstPartition, int lastPartition)
    implements Serializable {
  /**
   * Returns the files of the state, the most urgent first. A changed record costs one read of kept
   * input, but many lookups in derived state. And the smaller a file is, the fewer bytes it takes
   * to spare a task its misses there.
   */
  public static List<FileToCache> of(State state) {
    Map<String, FileToCache> byPath = new HashMap<>();
    state.sets().values().stream()
        .flatMap(List::stream)
        .forEach(segment -> byPath.merge(segment.file(), of(segment), FileToCache::span));
    state.blobs().values().stream()
        .flatMap(List::stream)
        .forEach(blobs -> byPath.merge(blobs.file(), of(blobs), FileToCache::span));
    return byPath.values().stream()
        .sorted(
            Comparator.comparing((FileToCache file) -> !Folders.isDerived(file.path()))
                .thenComparingLong(FileToCache::length))
        .toList();
  }

  /**
   * Returns the shards that should cache it: none if it spans so many that each would use little.
   */
  public int[] shardsIn(Shards shards) {
    int first = shards.of(firstPartition);
    int last = shards.of(lastPartition);
    return last - first < 2 ? IntStream.rangeClosed(first, last).toArray() : new int[0];
  }

  private static FileToCache of(Segment segment) {
    long end = segment.rootOffset() + segment.rootSize();
    return new FileToCache(segment.file(), end, segment.firstPartition(), segment.lastPartition());
  }

  private static FileToCache of(BlobFile blobs) {
    return new FileToCache(
        blobs.file(), blobs.end(), blobs.firstPartition(), blobs.lastPartition());
  }

  private FileToCache span(FileToCache other) {
    return new FileToCache(
        path,
        Math.max(length, other.length),
        Math.min(firstPartition, other.firstPartition),
        Math.max(lastPartition, other.lastPartition));
  }
}
