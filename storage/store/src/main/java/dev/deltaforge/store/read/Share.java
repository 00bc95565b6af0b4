package dev.deltaforge.store.read;

import dev.deltaforge.zset.Segment;

/** One of {@code count} equal ranges of the partitions, numbered from 0. */
public record Share(int number, int count) {
  public static final Share ALL = new Share(0, 1);

  static Share holding(int partition, int partitions, int count) {
    return new Share(partition * count / partitions, count);
  }

  boolean overlaps(Segment segment, int partitions) {
    return holding(segment.firstPartition(), partitions, count).number <= number
        && number <= holding(segment.lastPartition(), partitions, count).number;
  }
}
