package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.shuffle.Weights;

/**
 * All that the owning partition keeps of a hot key: which side is the big one, and how many rows
 * each side has in the buckets.
 *
 * @param leftRepeats about how many of those rows equal another, and so take no room. If in doubt,
 *     a row does not count
 */
record HotKeyStats(int big, long left, long right, long leftRepeats, long rightRepeats) {
  /** Is added to the big side's tag if repeats follow. Earlier releases saved none. */
  private static final int WITH_REPEATS = 2;

  /** The change to one side's rows, and about how many of the added ones equal another. */
  record Growth(long added, long removed, long repeats) {
    long repeatsAfter(long before) {
      return Weights.plus(Math.max(0, before - removed), repeats);
    }
  }

  static HotKeyStats read(RowReader in) {
    int tag = (int) in.readLong();
    return tag < WITH_REPEATS
        ? new HotKeyStats(tag, in.readLong(), in.readLong(), 0, 0)
        : new HotKeyStats(
            tag - WITH_REPEATS, in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }

  void write(RowWriter out) {
    boolean hasRepeats = leftRepeats != 0 || rightRepeats != 0;
    out.writeLong(hasRepeats ? big + WITH_REPEATS : big);
    out.writeLong(left);
    out.writeLong(right);
    if (hasRepeats) {
      out.writeLong(leftRepeats);
      out.writeLong(rightRepeats);
    }
  }

  long rows() {
    return left + right;
  }

  HotKeyStats plus(Growth onLeft, Growth onRight) {
    long newLeft = Weights.plus(left, onLeft.added - onLeft.removed);
    long newRight = Weights.plus(right, onRight.added - onRight.removed);
    return new HotKeyStats(
        big,
        newLeft,
        newRight,
        Math.min(newLeft, onLeft.repeatsAfter(leftRepeats)),
        Math.min(newRight, onRight.repeatsAfter(rightRepeats)));
  }

  /**
   * Makes the larger side the big one. Buckets that held rows {@code before} swap sides only for a
   * margin, as that moves them all.
   */
  HotKeyStats rebalanced(HotKeyStats before, long margin) {
    long lead = sizeOf(1 - big) - sizeOf(big);
    boolean swaps = before.rows() == 0 ? lead > 0 : lead > sizeOf(big) + margin;
    return swaps ? new HotKeyStats(1 - big, left, right, leftRepeats, rightRepeats) : this;
  }

  /** Returns the weight with which a bucket is told of the big side's rows elsewhere. */
  long elsewhere(int bucket) {
    return bucket == 0 ? rowsOf(big) : Long.signum(rows());
  }

  private long sizeOf(int side) {
    return side == JoinTags.LEFT ? left - leftRepeats : right - rightRepeats;
  }

  private long rowsOf(int side) {
    return side == JoinTags.LEFT ? left : right;
  }
}
