package dev.deltaforge.engine.operator.topk;

import dev.deltaforge.api.codec.RowWriter;
import java.util.Arrays;

/** Rows of one key prefix, each as its rank and its suffix, end to end in one array. */
final class RankedRows {
  // The numbers that are kept for each row. Its rank starts where the row before it ends.
  private static final int RANK_END = 1;
  private static final int WEIGHT = 2;
  private static final int NUMBERS = 3;

  private final Ranker ranker;
  private final RowWriter bytes = new RowWriter();
  private int[] numbers = new int[64];
  private int size;

  RankedRows(Ranker ranker) {
    this.ranker = ranker;
  }

  /** Appends a row, or returns false if it has no rank. */
  boolean add(byte[] row, int prefixEnd, int length, int weight) {
    if (!ranker.rank(row, prefixEnd, length, bytes)) {
      return false;
    }
    int at = NUMBERS * size++;
    if (at + NUMBERS >= numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * numbers.length);
    }
    numbers[at + RANK_END] = bytes.length();
    numbers[at + WEIGHT] = weight;
    bytes.writeBytes(row, prefixEnd, length);
    numbers[at + NUMBERS] = bytes.length();
    return true;
  }

  int size() {
    return size;
  }

  /** Returns about how much memory the rows take, with the room that the arrays have to spare. */
  long memoryBytes() {
    return 2 * (bytes.length() + (long) size * NUMBERS * Integer.BYTES);
  }

  int weight(int row) {
    return numbers[NUMBERS * row + WEIGHT];
  }

  byte[] rank(int row) {
    return Arrays.copyOfRange(
        bytes.bytes(), numbers[NUMBERS * row], numbers[NUMBERS * row + RANK_END]);
  }

  boolean ranksAfter(int row, byte[] rank) {
    int at = NUMBERS * row;
    int first = bytes.bytes()[numbers[at]];
    if (rank.length > 0 && first != rank[0]) {
      return (first & 0xFF) > (rank[0] & 0xFF);
    }
    return Arrays.compareUnsigned(
            bytes.bytes(), numbers[at], numbers[at + RANK_END], rank, 0, rank.length)
        > 0;
  }

  void appendSuffix(int row, RowWriter out) {
    int at = NUMBERS * row;
    out.writeBytes(bytes.bytes(), numbers[at + RANK_END], numbers[at + NUMBERS]);
  }

  void clear() {
    bytes.truncate(0);
    size = 0;
  }
}
