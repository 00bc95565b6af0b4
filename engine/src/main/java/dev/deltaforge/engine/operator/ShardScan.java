package dev.deltaforge.engine.operator;

import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;

/** All of a set's rows in one shard. */
public final class ShardScan extends Cursor {
  private final ZSetCursor rows;
  private final int last;
  private int partition;
  private int partitionOfRow = -1;

  public ShardScan(OperatorContext context, ZSetCursor set) {
    this(
        set,
        context.shardInput().shards().first(context.shardInput().shard()),
        context.shardInput().shards().last(context.shardInput().shard()));
  }

  /** Takes the partitions from {@code first} to {@code last} for the shard. */
  public ShardScan(ZSetCursor set, int first, int last) {
    this.last = last;
    partition = first;
    rows = set.selectPartition(partition);
  }

  @Override
  public boolean next() {
    while (!rows.next()) {
      if (partition == last) {
        return false;
      }
      rows.selectPartition(++partition);
    }
    standOn(rows);
    if (partition != partitionOfRow) {
      // A lookup takes the partition's two bytes as given, but the row before had others.
      shared = partition >> Byte.SIZE == partitionOfRow >> Byte.SIZE ? 1 : 0;
      partitionOfRow = partition;
    }
    return true;
  }
}
