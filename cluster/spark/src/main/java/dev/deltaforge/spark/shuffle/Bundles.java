package dev.deltaforge.spark.shuffle;

import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.zset.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import scala.Tuple2;

/**
 * The bytes of a bundle: blocks for one shard of one stage.
 *
 * <pre>
 * bundle = CRC32C of the rest (4), shard (2), size of the frames (4),
 *          the frames, in LZ4 if that is shorter
 * frame  = size (4), a block
 * </pre>
 */
public final class Bundles {
  private static final int SHARD_AT = 4;
  private static final int SIZE_AT = 6;
  private static final int HEADER_BYTES = 10;
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private Bundles() {}

  static byte[] pack(int shard, Frames frames) {
    int size = frames.size();
    byte[] bundle = null;
    if (size >= MIN_COMPRESSED_BYTES) {
      LZ4Compressor compressor = LZ4.fastCompressor();
      byte[] room = new byte[HEADER_BYTES + compressor.maxCompressedLength(size)];
      int packed = compressor.compress(frames.bytes(), 0, size, room, HEADER_BYTES);
      bundle = packed < size ? Arrays.copyOf(room, HEADER_BYTES + packed) : null;
    }
    if (bundle == null) {
      bundle = new byte[HEADER_BYTES + size];
      System.arraycopy(frames.bytes(), 0, bundle, HEADER_BYTES, size);
    }
    ByteBuffer.wrap(bundle).putShort(SHARD_AT, (short) shard).putInt(SIZE_AT, size);
    ByteBuffer.wrap(bundle).putInt(checksum(bundle));
    return bundle;
  }

  private static int checksum(byte[] bundle) {
    return Checksums.of(bundle, SHARD_AT, bundle.length - SHARD_AT);
  }

  static int shard(byte[] bundle) {
    return ByteBuffer.wrap(bundle).getChar(SHARD_AT);
  }

  /** Returns spooled bundles with their partitions. Each is read only when it is asked for. */
  static Iterator<Tuple2<Integer, byte[]>> read(
      Map<Integer, List<ShuffleBlock>> spooled, IntUnaryOperator partitionOfKey) {
    // Flattened first, or the stream would read a whole list into memory at once.
    List<Tuple2<Integer, ShuffleBlock>> bundles = new ArrayList<>();
    spooled.forEach(
        (key, blocks) -> {
          Integer partition = partitionOfKey.applyAsInt(key);
          blocks.forEach(block -> bundles.add(new Tuple2<>(partition, block)));
        });
    return bundles.stream()
        .map(bundle -> new Tuple2<>(bundle._1(), bundle._2().toArray()))
        .iterator();
  }

  /** Hands over each block in the bundle, or none if the bundle is damaged. */
  public static void unpack(byte[] bundle, Consumer<byte[]> blocks) {
    if (bundle.length < HEADER_BYTES || ByteBuffer.wrap(bundle).getInt() != checksum(bundle)) {
      throw LostBlockException.damaged("A block of the shuffle");
    }
    int size = ByteBuffer.wrap(bundle).getInt(SIZE_AT);
    int packed = bundle.length - HEADER_BYTES;
    if (packed == size) {
      Frames.split(bundle, HEADER_BYTES, blocks);
    } else {
      Frames.split(
          LZ4.safeDecompressor().decompress(bundle, HEADER_BYTES, packed, size), 0, blocks);
    }
  }
}
