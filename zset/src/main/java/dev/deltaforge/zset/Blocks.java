package dev.deltaforge.zset;

import dev.deltaforge.api.codec.RowWriter;
import java.nio.ByteBuffer;

/** Packs the blocks of one segment, and checks and unpacks any. */
final class Blocks {
  private static final int TRAILER = 9;
  private static final Compression[] COMPRESSIONS = Compression.values();

  /** After a block that would not shrink, this many are written without trying compression. */
  private static final int BLOCKS_TO_SKIP = 15;

  /** Rows are short if they average fewer bytes, after they have lost their shared prefixes. */
  private static final int SHORT_ROW = 16;

  private final int segmentId;
  private byte[] packed = {};
  private int blocksToSkip;

  Blocks(int segmentId) {
    this.segmentId = segmentId;
  }

  /**
   * Turns the rows at the end of {@code out}, from {@code start} on, into a block, compressed if
   * that is worth it. Returns its size.
   */
  int pack(RowWriter out, int start, int rows, Compression wanted) {
    int rawSize = out.length() - start;
    Compression used = Compression.NONE;
    if (wanted != Compression.NONE && --blocksToSkip < 0) {
      if (packed.length < Compression.bound(rawSize)) {
        packed = new byte[Compression.bound(rawSize + rawSize / 8)];
      }
      int size = wanted.compress(out.bytes(), start, rawSize, packed);
      if (isWorthIt(rawSize, size, rows)) {
        out.truncate(start).writeBytes(packed, 0, size);
        used = wanted;
      }
      blocksToSkip = used == wanted ? 0 : BLOCKS_TO_SKIP;
    }
    out.writeByte(used.ordinal());
    out.writeFixed(rawSize, Integer.BYTES);
    out.writeFixed(
        Checksums.of(out.bytes(), start, out.length() - start) ^ segmentId, Integer.BYTES);
    return out.length() - start;
  }

  /**
   * Compression must save a quarter. It must save half of a block of short rows: the more rows a
   * block has, the more runs look one of them up, and each must decompress it.
   */
  private static boolean isWorthIt(int rawSize, int packedSize, int rows) {
    boolean rowsAreShort = rawSize / rows < SHORT_ROW;
    return rawSize - packedSize >= rawSize / (rowsAreShort ? 2 : 4);
  }

  static boolean passesChecksum(byte[] bytes, int offset, int size, int segmentId) {
    int covered = size - Integer.BYTES;
    return (Checksums.of(bytes, offset, covered) ^ segmentId)
        == ByteBuffer.wrap(bytes).getInt(offset + covered);
  }

  static int rawSize(byte[] bytes, int offset, int size) {
    return ByteBuffer.wrap(bytes).getInt(offset + size - 2 * Integer.BYTES);
  }

  static void unpack(byte[] bytes, int offset, int size, byte[] into) {
    COMPRESSIONS[bytes[offset + size - TRAILER]].decompress(
        bytes, offset, size - TRAILER, into, rawSize(bytes, offset, size));
  }
}
