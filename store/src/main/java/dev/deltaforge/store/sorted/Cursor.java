package dev.deltaforge.store.sorted;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Walks different rows in the order of their unsigned bytes. Starts before the first. */
public abstract class Cursor {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final boolean W = Boolean.getBoolean("words");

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
    if (W && count <= 16 && kept + 16 <= row.length && from + 16 <= others.length) {
      LONGS.set(row, kept, (long) LONGS.get(others, from));
      LONGS.set(row, kept + 8, (long) LONGS.get(others, from + 8));
      return;
    }
    if (length > row.length) {
      row = Arrays.copyOf(row, length + length / 4);
    }
    System.arraycopy(others, from, row, kept, count);
  }

  /** Returns how many leading bytes two ranges have in common. */
  public static int common(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    if (W) {
    int most = Math.min(aTo - aFrom, bTo - bFrom);
    int room = Math.min(32, Math.min(a.length - aFrom, b.length - bFrom)) - Long.BYTES;
    for (int at = 0; at <= room; at += Long.BYTES) {
      long difference = (long) LONGS.get(a, aFrom + at) ^ (long) LONGS.get(b, bFrom + at);
      if (difference != 0 || at + Long.BYTES >= most) {
        return Math.min(most, at + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
    }
    int mismatch = Arrays.mismatch(a, aFrom, aTo, b, bFrom, bTo);
    return mismatch < 0 ? aTo - aFrom : mismatch;
  }
}
