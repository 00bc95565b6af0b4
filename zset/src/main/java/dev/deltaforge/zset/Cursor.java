package dev.deltaforge.zset;

import java.util.Arrays;

/** Iterates over distinct rows in the order of their unsigned bytes. Starts before the first. */
public abstract class Cursor {
  protected byte[] row = new byte[64];
  protected int length;
  protected int shared;
  protected long weight;

  /** Moves to the next row, and returns whether there is one. */
  public abstract boolean next();

  /** Returns the array that starts with the row. It is valid until the cursor moves. */
  public final byte[] row() {
    return row;
  }

  public final int length() {
    return length;
  }

  /** Returns exactly how many leading bytes the row has in common with the one before. */
  public final int shared() {
    return shared;
  }

  /** Returns the row's weight, which is never zero. */
  public final long weight() {
    return weight;
  }

  /** Takes as its row, without a copy, the one that {@code other} stands on. */
  protected final void standOn(Cursor other) {
    row = other.row;
    length = other.length;
    shared = other.shared;
    weight = other.weight;
  }

  /** Makes the row its own first {@code kept} bytes, followed by {@code count} others. */
  protected final void extend(int kept, byte[] others, int from, int count) {
    length = kept + count;
    if (length > row.length) {
      row = Arrays.copyOf(row, length + length / 4);
    }
    Words.append(others, from, row, kept, count);
  }

  /** Returns how many leading bytes two ranges have in common. */
  public static int common(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    return Words.common(a, aFrom, b, bFrom, Math.min(aTo - aFrom, bTo - bFrom));
  }
}
