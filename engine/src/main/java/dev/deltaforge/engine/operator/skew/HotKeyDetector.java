package dev.deltaforge.engine.operator.skew;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.shuffle.RowList;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.zset.Partitions;

/**
 * Tells one sender which keys it finds so frequent that they would overload one shard.
 *
 * <p>The answer for a key can change from row to row, in both directions. That is harmless where
 * either route is right for any row, as for joins and totals. Reducers need a {@link
 * SkewedKeys.Router}.
 */
public final class HotKeyDetector {
  /** Any key is spread whose rows, at this size each, would fill the memory of a task. */
  private static final long ROW_BYTES = 256;

  /** A cell's other keys then have far fewer rows than a hot one, and few cells stay cached. */
  private static final int CELLS_A_SHARD = 32;

  /**
   * To spread a prefix spares its owner only the adding up of repeats, which is about a seventh of
   * its work if they come in long lists. So such a prefix may be this many times as frequent.
   */
  private static final int MOST_LIST_TOLERANCE = 4;

  private static final int LONG_LIST = 8;

  private final OperatorContext context;
  private final double leastShare;
  private final int partitions;
  private final long fewestRows;
  private final long fewestRowsAShard;
  private final int fewestSources;
  private long rows;

  // Each cell runs a majority vote: a candidate key, and its rows less those of other keys.
  // Its numbers lie together, so that a key costs one cache miss.
  private static final int CANDIDATE = 0;
  private static final int COUNT = 1;
  private static final int SOURCES = 2;
  private static final int LAST_SOURCE = 3;
  private static final int NUMBERS = 4;
  private final long[] cells;

  public HotKeyDetector(OperatorContext context, int mostPartials) {
    this.context = context;
    int shards = context.shardInput().shards().count();
    this.partitions = context.shardInput().shards().partitions();
    this.fewestRows = fewestRows(context, mostPartials);
    this.fewestRowsAShard = fewestRows / shards;
    this.leastShare = context.thresholds().skew().toleratedSkew() / shards;
    this.fewestSources = context.thresholds().skew().fewestSources();
    int enough = CELLS_A_SHARD * Integer.highestOneBit(shards);
    this.cells = new long[NUMBERS * Math.min(enough, context.thresholds().skew().sketchCells())];
  }

  /** Returns how many rows, over all shards, make a key worth spreading. */
  public static long fewestRows(OperatorContext context, int mostPartials) {
    Thresholds.Skew skew = context.thresholds().skew();
    long partials = (long) context.shardInput().shards().partitions() * mostPartials;
    return Math.min(
        Math.max(skew.hotRows(), skew.leastShrinkage() * partials),
        context.memoryBytes() / ROW_BYTES);
  }

  /**
   * Counts one more row, whose key ends there, and routes it to its owning partition. Returns
   * whether it is to be spread instead.
   */
  public boolean route(RowWriter row, int keyEnd) {
    return routeByHash(row, Partitions.hash(row.bytes(), keyEnd));
  }

  /** The same for all the rows of a list, by their prefix. */
  public boolean route(RowList list) {
    long hash = Partitions.hash(list.bytes(), list.prefixEnd());
    Partitions.place(list.bytes(), hash, partitions);
    int tolerance = Math.min(MOST_LIST_TOLERANCE, 1 + list.count() / LONG_LIST);
    return countsAsHot(hash, list.count(), tolerance * leastShare);
  }

  boolean routeByHash(RowWriter row, long hash) {
    Partitions.place(row.bytes(), hash, partitions);
    return countsAsHot(hash, 1, leastShare);
  }

  private boolean countsAsHot(long hash, int more, double share) {
    int cell = NUMBERS * (int) hash & cells.length - 1;
    rows += more;
    if (cells[cell + CANDIDATE] != hash) {
      long left = cells[cell + COUNT] - more;
      if (left >= 0) {
        cells[cell + COUNT] = left;
        return false;
      }
      cells[cell + CANDIDATE] = hash;
      cells[cell + COUNT] = -cells[cell + COUNT];
      cells[cell + SOURCES] = 0;
    }
    long sources = cells[cell + SOURCES];
    if (sources < fewestSources
        && (sources == 0 || cells[cell + LAST_SOURCE] != context.source())) {
      cells[cell + SOURCES] = ++sources;
      cells[cell + LAST_SOURCE] = context.source();
    }
    cells[cell + COUNT] += more;
    long count = cells[cell + COUNT];
    return count >= (sources < fewestSources ? fewestRows : fewestRowsAShard)
        && count >= share * rows;
  }
}
