package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Block;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * The bytes of a parcel: blocks for one lane of one stage.
 *
 * <pre>
 * parcel = tray (2), lane (2), size of the frames (4), the frames, in LZ4 if that is shorter
 * frame  = size (4), a block
 * </pre>
 */
public final class Parcels {
  private static final int HEADER_BYTES = 8;
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private Parcels() {}

  static byte[] pack(int tray, int lane, Frames frames) {
    int size = frames.size();
    byte[] parcel = null;
    if (size >= MIN_COMPRESSED_BYTES) {
      LZ4Compressor compressor = LZ4.fastCompressor();
      byte[] room = new byte[HEADER_BYTES + compressor.maxCompressedLength(size)];
      int packed = compressor.compress(frames.bytes(), 0, size, room, HEADER_BYTES);
      parcel = packed < size ? Arrays.copyOf(room, HEADER_BYTES + packed) : null;
    }
    if (parcel == null) {
      parcel = new byte[HEADER_BYTES + size];
      System.arraycopy(frames.bytes(), 0, parcel, HEADER_BYTES, size);
    }
    ByteBuffer.wrap(parcel).putShort((short) tray).putShort((short) lane).putInt(size);
    return parcel;
  }

  static int tray(byte[] parcel) {
    return ByteBuffer.wrap(parcel).getChar(0);
  }

  /** Moves a parcel to another tray, in place, and returns it. */
  static byte[] moveTo(int tray, byte[] parcel) {
    ByteBuffer.wrap(parcel).putShort((short) tray);
    return parcel;
  }

  static int lane(byte[] parcel) {
    return ByteBuffer.wrap(parcel).getChar(2);
  }

  /** Returns spooled parcels, each read only when it is asked for. */
  static Iterator<byte[]> read(Collection<List<Block>> spooled) {
    // Flattened first, or the stream would read a whole list into memory at once.
    List<Block> parcels = spooled.stream().flatMap(List::stream).toList();
    return parcels.stream().map(Parcels::bytes).iterator();
  }

  private static byte[] bytes(Block block) {
    byte[] bytes = new byte[block.size()];
    block.read(0, bytes, 0, bytes.length);
    return bytes;
  }

  /** Hands over each block in the parcel. */
  public static void unpack(byte[] parcel, Consumer<byte[]> blocks) {
    int size = ByteBuffer.wrap(parcel).getInt(4);
    int packed = parcel.length - HEADER_BYTES;
    if (packed == size) {
      Frames.split(parcel, HEADER_BYTES, blocks);
    } else {
      Frames.split(
          LZ4.safeDecompressor().decompress(parcel, HEADER_BYTES, packed, size), 0, blocks);
    }
  }
}
