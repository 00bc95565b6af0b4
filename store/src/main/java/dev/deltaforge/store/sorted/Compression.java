package dev.deltaforge.store.sorted;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import net.jpountz.lz4.LZ4Factory;

/** The ways to pack a block. A block names its way by the position in this list. */
public enum Compression {
  NONE {
    @Override
    public int compress(byte[] raw, int offset, int size, byte[] into) {
      System.arraycopy(raw, offset, into, 0, size);
      return size;
    }

    @Override
    public void decompress(byte[] packed, int offset, int size, byte[] into, int rawSize) {
      System.arraycopy(packed, offset, into, 0, size);
    }
  },

  LZ4 {
    @Override
    public int compress(byte[] raw, int offset, int size, byte[] into) {
      return LZ4_CODECS.fastCompressor().compress(raw, offset, size, into, 0);
    }

    @Override
    public void decompress(byte[] packed, int offset, int size, byte[] into, int rawSize) {
      LZ4_CODECS.safeDecompressor().decompress(packed, offset, size, into, 0, rawSize);
    }
  },

  ZSTD {
    // Contexts hold native memory and are dear to make, so idle ones wait here.
    private final Queue<ZstdCompressCtx> compressors = new ConcurrentLinkedQueue<>();
    private final Queue<ZstdDecompressCtx> decompressors = new ConcurrentLinkedQueue<>();

    @Override
    public int compress(byte[] raw, int offset, int size, byte[] into) {
      ZstdCompressCtx idle = compressors.poll();
      ZstdCompressCtx context = idle != null ? idle : new ZstdCompressCtx().setLevel(1);
      int packedSize = context.compressByteArray(into, 0, into.length, raw, offset, size);
      compressors.add(context);
      return packedSize;
    }

    @Override
    public void decompress(byte[] packed, int offset, int size, byte[] into, int rawSize) {
      ZstdDecompressCtx idle = decompressors.poll();
      ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx();
      context.decompressByteArray(into, 0, rawSize, packed, offset, size);
      decompressors.add(context);
    }
  };

  private static final LZ4Factory LZ4_CODECS = LZ4Factory.fastestInstance();

  /** Returns enough room for any of these to compress {@code size} bytes into. */
  public static int bound(int size) {
    return size + size / 128 + 128;
  }

  /** Fills {@code into} from its start, and returns how many bytes that took. */
  public abstract int compress(byte[] raw, int offset, int size, byte[] into);

  public abstract void decompress(byte[] packed, int offset, int size, byte[] into, int rawSize);
}
