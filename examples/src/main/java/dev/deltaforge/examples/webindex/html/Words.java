package dev.deltaforge.examples.webindex.html;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Looks at eight bytes at once. A word is a long whose lowest byte comes first, and a search
 * answers with flags: the high bit of each byte that it has found.
 */
final class Words {
  static final long ONES = 0x0101010101010101L;
  static final long FLAGS = ONES << 7;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long at(byte[] bytes, int index) {
    return (long) LONGS.get(bytes, index);
  }

  static void put(byte[] bytes, int index, long word) {
    LONGS.set(bytes, index, word);
  }

  /** Returns the word that starts with these ASCII characters, and goes on with zeros. */
  static long of(String text) {
    long word = 0;
    for (int i = 0; i < text.length(); i++) {
      word |= (long) text.charAt(i) << Byte.SIZE * i;
    }
    return word;
  }

  /** Keeps the first {@code size} bytes, which are fewer than eight. */
  static long head(long word, int size) {
    return word & (1L << Byte.SIZE * size) - 1;
  }

  /** Flags the first byte below an ASCII character. Flags after it may be false. */
  static long below(long word, int limit) {
    return (word - limit * ONES) & ~word & FLAGS;
  }

  /** Flags the first such byte. Flags after it may be false. */
  static long first(long word, int wanted) {
    return below(word ^ wanted * ONES, 1);
  }

  /** Flags every such byte, and no other. */
  static long every(long word, int wanted) {
    long rest = word ^ wanted * ONES;
    return ~((rest & ~FLAGS) + ~FLAGS | rest) & FLAGS;
  }

  /** Returns how many bytes come before the first flag, or 8 if there is none. */
  static int before(long flags) {
    return Long.numberOfTrailingZeros(flags) >> 3;
  }
}
