package dev.deltaforge.zset;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Lets a seek pass over many rows of a cached block at once. It follows the block's rows in their
 * array, and is never written to a file.
 *
 * <p>A seek passes a row by its <i>rank</i> alone: how many bytes it shares with the row before,
 * and then its next byte, inverted. For the rows that start in each <i>stride</i> of 128 bytes, the
 * table has the lowest rank and the end of the last row, in 16 bits each.
 */
final class SkipTable {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int STRIDE = 128;
  private static final int HIGHEST_RANK = 0xFFFF;

  private SkipTable() {}

  /** Returns the size of a block together with its table. */
  static int sizeWithTable(int rawSize) {
    return rawSize + (rawSize + STRIDE - 1) / STRIDE * Integer.BYTES;
  }

  /** The inverse of {@link #sizeWithTable}. */
  static int rawSize(int sizeWithTable) {
    int both = STRIDE + Integer.BYTES;
    return sizeWithTable - (sizeWithTable + both - 1) / both * Integer.BYTES;
  }

  /** {@code nextByte} is -1 for a target that has no more bytes. */
  static long rank(int shared, int nextByte) {
    return ((long) shared << Byte.SIZE) + 0xFF - nextByte;
  }

  /** Writes the table after the block's rows. */
  static void append(byte[] block, int rawSize) {
    Varints in = new Varints();
    in.bytes = block;
    for (int start = 0; start < rawSize; start += STRIDE) {
      long lowest = HIGHEST_RANK;
      while (in.position < Math.min(rawSize, start + STRIDE)) {
        int shared = in.readInt();
        int size = in.readInt();
        lowest = Math.min(lowest, rank(shared, block[in.position] & 0xFF));
        in.position += size;
        in.skip();
      }
      INTS.set(block, entryOf(start, rawSize), (int) lowest << Short.SIZE | in.position);
    }
  }

  /** From the row at {@code at}, passes the strides whose rows all rank above {@code rank}. */
  static int skip(byte[] block, int rawSize, int at, long rank) {
    int next = at;
    int end = sizeWithTable(rawSize);
    for (int place = entryOf(at, rawSize); place < end; place += Integer.BYTES) {
      int entry = (int) INTS.get(block, place);
      if (entry >>> Short.SIZE <= rank) {
        break;
      }
      next = (char) entry;
    }
    return next;
  }

  /** Returns where the stride after this position starts. */
  static int endOfStride(int at) {
    return (at | STRIDE - 1) + 1;
  }

  private static int entryOf(int at, int rawSize) {
    return rawSize + at / STRIDE * Integer.BYTES;
  }
}
