package dev.deltaforge.store.sorted;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Walks different rows in the order of their unsigned bytes. Starts before the first. */
public abstract class Cursor {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SHORT_ROW = 64;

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
    System.arraycopy(others, from, row, kept, count);
  }

  /** Returns how many leading bytes two ranges have in common. */
  public static int common(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    int most = Math.min(aTo - aFrom, bTo - bFrom);
    // Most rows differ early, where a word at a time is quicker than the JDK's call.
    int words = Math.min(SHORT_ROW, Math.min(a.length - aFrom, b.length - bFrom) - Long.BYTES);
    int at = 0;
    for (; at < most && at <= words; at += Long.BYTES) {
      long difference = (long) WORDS.get(a, aFrom + at) ^ (long) WORDS.get(b, bFrom + at);
      if (difference != 0) {
        return Math.min(most, at + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
    if (at >= most) {
      return most;
    }
    int mismatch = Arrays.mismatch(a, aFrom + at, aFrom + most, b, bFrom + at, bFrom + most);
    return mismatch < 0 ? most : at + mismatch;
  }
}
