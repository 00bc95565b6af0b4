package dev.deltaforge.store.sorted;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Copies and compares ranges that are mostly a few bytes long, such as the part of a row that
 * differs from the row before. For those, a word or two cost less than a call of the JDK's routines.
 */
final class ShortBytes {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int TWO_WORDS = 2 * Long.BYTES;

  private ShortBytes() {}

  /** Copies to another array, whose bytes after the copy may be overwritten. */
  static void copy(byte[] source, int from, byte[] target, int to, int count) {
    if (count <= TWO_WORDS && from <= source.length - TWO_WORDS && to <= target.length - TWO_WORDS) {
      WORD.set(target, to, (long) WORD.get(source, from));
      WORD.set(target, to + Long.BYTES, (long) WORD.get(source, from + Long.BYTES));
    } else {
      System.arraycopy(source, from, target, to, count);
    }
  }

  /** Returns how many of the next {@code most} bytes are the same in both arrays. */
  static int common(byte[] a, int aFrom, byte[] b, int bFrom, int most) {
    int same = 0;
    int room = Math.min(a.length - aFrom, b.length - bFrom) - Long.BYTES;
    for (; same <= room && same < 4 * Long.BYTES; same += Long.BYTES) {
      long difference = (long) WORD.get(a, aFrom + same) ^ (long) WORD.get(b, bFrom + same);
      if (difference != 0 || most - same <= Long.BYTES) {
        return Math.min(most, same + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
    int mismatch = Arrays.mismatch(a, aFrom + same, aFrom + most, b, bFrom + same, bFrom + most);
    return mismatch < 0 ? most : same + mismatch;
  }
}
