package dev.deltaforge.spark.placement;

import dev.deltaforge.store.sorted.Segment;
import java.io.Serializable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A file of the state, up to its last byte in use, which its partitions' homes should hold. */
public record HomeFile(String path, long length, int firstPartition, int lastPartition)
    implements Serializable {
  /** A smaller segment costs a cold task only a few reads. */
  private static final long LEAST_BYTES = 256 << 10;

  /** Returns the files of those segments that are worth fetching ahead. */
  public static List<HomeFile> of(Collection<List<Segment>> sets) {
    Map<String, HomeFile> byPath = new HashMap<>();
    sets.stream()
        .flatMap(List::stream)
        .filter(segment -> segment.bytes() >= LEAST_BYTES)
        .forEach(segment -> byPath.merge(segment.file(), of(segment), HomeFile::span));
    return List.copyOf(byPath.values());
  }

  private static HomeFile of(Segment segment) {
    long end = segment.rootOffset() + segment.rootSize();
    return new HomeFile(segment.file(), end, segment.firstPartition(), segment.lastPartition());
  }

  private HomeFile span(HomeFile other) {
    return new HomeFile(
        path,
        Math.max(length, other.length),
        Math.min(firstPartition, other.firstPartition),
        Math.max(lastPartition, other.lastPartition));
  }
}
