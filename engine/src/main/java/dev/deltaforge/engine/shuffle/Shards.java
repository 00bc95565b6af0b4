package dev.deltaforge.engine.shuffle;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Cuts the partitions into ranges of nearly equal width: one for each task of a stage. */
public record Shards(int count, int partitions) implements Serializable {
  public Shards {
    if (count < 1 || count > partitions) {
      throw new IllegalArgumentException(count + " shards for " + partitions + " partitions");
    }
  }

  /**
   * Returns the fewest shards such that the largest has as few partitions as these cores allow. The
   * number seldom changes with the cores, and the cores that are left can stand in for others.
   */
  public static int fewest(int cores, int partitions) {
    int workable = Math.max(1, cores);
    int longest = (partitions + workable - 1) / workable;
    return (partitions + longest - 1) / longest;
  }

  /** Returns the shard that has this partition. */
  public int of(int partition) {
    return (int) ((long) partition * count / partitions);
  }

  /** Returns the shard's first partition. */
  public int first(int shard) {
    return first(shard, count, partitions);
  }

  /**
   * Returns where one of {@code count} ranges starts. If they outnumber the partitions, some are
   * empty.
   */
  public static int first(int range, int count, int partitions) {
    return (int) (((long) range * partitions + count - 1) / count);
  }

  /** Returns the shard's last partition. */
  public int last(int shard) {
    return first(shard + 1) - 1;
  }

  /** Returns for each shard, in one pass, the items whose partitions overlap it. */
  public <T> List<List<T>> deal(
      List<T> items, ToIntFunction<T> firstPartition, ToIntFunction<T> lastPartition) {
    List<List<T>> byShard = new ArrayList<>();
    for (int shard = 0; shard < count; shard++) {
      byShard.add(new ArrayList<>());
    }
    for (T item : items) {
      int last = of(lastPartition.applyAsInt(item));
      for (int shard = of(firstPartition.applyAsInt(item)); shard <= last; shard++) {
        byShard.get(shard).add(item);
      }
    }
    return byShard;
  }
}
