package dev.deltaforge.engine.operator.join;

/**
 * Says where a join finds a side that has at most one row for each key. Such a side cannot overload
 * a shard, so its rows stay in their owning partition even if the buckets of a hot key get a copy.
 * All joins that key the side alike can therefore read the rows that the first of them saves.
 *
 * <p>These joins must start from empty sets together. They do, as a backfill keeps no join.
 *
 * @param set that of the first join
 * @param tag which side of that join it is
 * @param isSaver whether this is that side of that join
 */
public record UniqueSide(String set, int tag, boolean isSaver) {
  /** Returns the same rows, for a join that only reads them. */
  public UniqueSide shared() {
    return new UniqueSide(set, tag, false);
  }
}
