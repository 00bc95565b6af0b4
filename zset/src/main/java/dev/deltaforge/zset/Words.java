package dev.deltaforge.zset;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Copies and compares short ranges of bytes as whole words. Most ranges in sorted rows are so short
 * that a call of the JDK's routines costs more than their work.
 */
public final class Words {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SHORT = 2 * Long.BYTES;

  private Words() {}

  /** Returns eight bytes, of which the first is the lowest. */
  public static long at(byte[] bytes, int index) {
    return (long) WORDS.get(bytes, index);
  }

  /** As {@link System#arraycopy}, but it may spoil up to 16 bytes after the copy. */
  public static void append(byte[] source, int from, byte[] target, int end, int count) {
    if (count <= SHORT && from <= source.length - SHORT && end <= target.length - SHORT) {
      long second = at(source, from + Long.BYTES);
      WORDS.set(target, end, at(source, from));
      WORDS.set(target, end + Long.BYTES, second);
    } else {
      System.arraycopy(source, from, target, end, count);
    }
  }

  /** Returns how many of the {@code count} leading bytes two ranges have in common. */
  static int common(byte[] a, int aFrom, byte[] b, int bFrom, int count) {
    if (aFrom <= a.length - Long.BYTES && bFrom <= b.length - Long.BYTES) {
      long differing = at(a, aFrom) ^ at(b, bFrom);
      if (differing != 0) {
        return Math.min(count, Long.numberOfTrailingZeros(differing) / Byte.SIZE);
      }
    }
    return commonOfLong(a, aFrom, b, bFrom, count);
  }

  private static int commonOfLong(byte[] a, int aFrom, byte[] b, int bFrom, int count) {
    int mismatch = Arrays.mismatch(a, aFrom, aFrom + count, b, bFrom, bFrom + count);
    return mismatch < 0 ? count : mismatch;
  }
}
