package dev.deltaforge.api.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches arrays eight bytes at a time. Each search returns {@code to} if it finds nothing. */
final class Bytes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;

  private Bytes() {}

  /** Returns eight bytes, of which the first is the highest. */
  static long highFirstAt(byte[] bytes, int index) {
    return Long.reverseBytes((long) LONGS.get(bytes, index));
  }

  static int indexOf(byte[] bytes, int from, int to, int value) {
    return indexOfMasked(bytes, from, to, 0xFF, value);
  }

  static int indexOfZeroOrOne(byte[] bytes, int from, int to) {
    return indexOfMasked(bytes, from, to, 0xFE, 0);
  }

  static int indexOfNonAscii(byte[] bytes, int from, int to) {
    int i = from;
    for (; i <= to - Long.BYTES; i += Long.BYTES) {
      long highBits = (long) LONGS.get(bytes, i) & ONES << 7;
      if (highBits != 0) {
        return i + Long.numberOfTrailingZeros(highBits) / Byte.SIZE;
      }
    }
    while (i < to && bytes[i] >= 0) {
      i++;
    }
    return i;
  }

  private static int indexOfMasked(byte[] bytes, int from, int to, int mask, int value) {
    int i = from;
    for (; i <= to - Long.BYTES; i += Long.BYTES) {
      long word = ((long) LONGS.get(bytes, i) & mask * ONES) ^ value * ONES;
      long zeroBytes = (word - ONES) & ~word & ONES << 7;
      if (zeroBytes != 0) {
        return i + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    while (i < to && (bytes[i] & mask) != value) {
      i++;
    }
    return i;
  }
}
