package dev.deltaforge.engine.exchange;

import dev.deltaforge.api.codec.RowWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Packs rows that have the same weight and the same leading fields into one row, so that they are
 * routed, sorted and merged once. For example, {@code (a.com, cat)} and {@code (a.com, dog)} travel
 * as {@code (a.com, [cat, dog])}. The receiving operator sees only the unpacked rows.
 *
 * <p>A bag is the rows' common prefix (the partition and whole fields), then each row's suffix
 * after its length (1 byte), and last the length of the prefix (2 bytes). No prefix is the start of
 * another, so sorting brings bags with the same prefix together, in the order of their rows.
 */
public final class Bag {
  private static final int LONGEST_SUFFIX = 0xFF;
  private static final int LONGEST_PREFIX = 0xFFFF;
  private static final int TRAILER = 2;

  private final RowWriter bytes = new RowWriter();
  private int prefixLength;
  private int rows;

  /** Returns whether a bag has room for the lengths of this row's two parts. */
  public static boolean canHold(RowWriter row, int prefixLength) {
    return prefixLength <= LONGEST_PREFIX && row.length() - prefixLength <= LONGEST_SUFFIX;
  }

  /** Empties the bag, and puts in a first row. */
  public void start(RowWriter row, int prefixEnd) {
    prefixLength = prefixEnd;
    rows = 0;
    bytes.truncate(0).writeBytes(row.bytes(), 0, prefixEnd);
    append(row);
  }

  /** Adds the row if it has the bag's prefix and is not too long, and returns whether it did. */
  public boolean tryToAdd(RowWriter row) {
    if (row.length() < prefixLength
        || !canHold(row, prefixLength)
        || !Arrays.equals(bytes.bytes(), 0, prefixLength, row.bytes(), 0, prefixLength)) {
      return false;
    }
    append(row);
    return true;
  }

  public int rows() {
    return rows;
  }

  public int size() {
    return bytes.length();
  }

  public int prefixLength() {
    return prefixLength;
  }

  /** Ends the bag, and returns it as one row. Nothing can be added until the next start. */
  public RowWriter finish() {
    bytes.writeFixed(prefixLength, TRAILER);
    return bytes;
  }

  /** Writes each row of a finished bag to {@code row} in turn, and passes it to the consumer. */
  public static void forEachRow(
      byte[] bag, int length, RowWriter row, Consumer<RowWriter> consumer) {
    int prefixLength = prefixLength(bag, length);
    row.truncate(0).writeBytes(bag, 0, prefixLength);
    for (int at = prefixLength, end; at < endOfSuffixes(length); at = end) {
      end = endOfSuffix(bag, at);
      row.truncate(prefixLength).writeBytes(bag, at + 1, end);
      consumer.accept(row);
    }
  }

  static int prefixLength(byte[] bag, int length) {
    return (bag[length - 2] & 0xFF) << 8 | bag[length - 1] & 0xFF;
  }

  static int endOfSuffixes(int length) {
    return length - TRAILER;
  }

  /** Returns the end of the suffix whose length is the byte at that index. */
  static int endOfSuffix(byte[] bag, int lengthIndex) {
    return lengthIndex + 1 + (bag[lengthIndex] & 0xFF);
  }

  private void append(RowWriter row) {
    bytes.writeByte(row.length() - prefixLength);
    bytes.writeBytes(row.bytes(), prefixLength, row.length());
    rows++;
  }
}
