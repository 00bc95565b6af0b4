package dev.deltaforge.engine.shuffle;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Rows to be sorted, in one array, each after its weight (8 bytes) and its length (4). */
final class RowBuffer {
  static final int HEADER = 12;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private byte[] arena = new byte[256];
  private int[] offsets = new int[16];
  private int used;
  private int rows;

  static int lengthAt(byte[] arena, int offset) {
    return (int) INTS.get(arena, offset - Integer.BYTES);
  }

  static long weightAt(byte[] arena, int offset) {
    return (long) LONGS.get(arena, offset - HEADER);
  }

  static void setHeader(byte[] arena, int offset, int length, long weight) {
    LONGS.set(arena, offset - HEADER, weight);
    INTS.set(arena, offset - Integer.BYTES, length);
  }

  byte[] arena() {
    return arena;
  }

  /** Returns the array that starts with the rows' offsets. */
  int[] offsets() {
    return offsets;
  }

  int rows() {
    return rows;
  }

  int bytes() {
    return used;
  }

  void add(byte[] bytes, int from, int length, long weight) {
    int offset = used + HEADER;
    if (length > arena.length - Long.BYTES - offset) {
      reserve(Math.max(Math.addExact(offset, length), 2 * used));
    }
    if (rows == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * rows);
    }
    setHeader(arena, offset, length, weight);
    System.arraycopy(bytes, from, arena, offset, length);
    offsets[rows++] = offset;
    used = offset + length;
  }

  /** Makes room for so many bytes in all, headers included. */
  void reserve(int bytes) {
    // The sorter reads whole words, and so a little past the last row.
    if (bytes > arena.length - Long.BYTES) {
      arena = Arrays.copyOf(arena, Math.addExact(bytes, Long.BYTES));
    }
  }

  /** Forgets the rows. They stay in both arrays until the next is added. */
  void clear() {
    used = 0;
    rows = 0;
  }
}
