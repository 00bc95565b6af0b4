package dev.deltaforge.engine.operator.input;

/**
 * Counts the rows by which one record's old and new output differ, in fixed memory. A row that
 * shares a bucket with one that differs counts too, so it may say too many, but never for equal
 * outputs.
 */
final class Difference {
  private static final int BUCKETS = 4096;

  private final long[] sums = new long[BUCKETS];
  private final long[] rows = new long[BUCKETS];
  private final int[] used = new int[BUCKETS];
  private int usedCount;

  void add(long rowHash, long weight) {
    int bucket = (int) rowHash & BUCKETS - 1;
    if (rows[bucket]++ == 0) {
      used[usedCount++] = bucket;
    }
    sums[bucket] += weight * rowHash;
  }

  /** Returns the count, and starts again. */
  long take() {
    long differing = 0;
    while (usedCount > 0) {
      int bucket = used[--usedCount];
      differing += sums[bucket] == 0 ? 0 : rows[bucket];
      sums[bucket] = 0;
      rows[bucket] = 0;
    }
    return differing;
  }
}
