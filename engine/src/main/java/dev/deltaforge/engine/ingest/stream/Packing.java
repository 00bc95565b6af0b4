package dev.deltaforge.engine.ingest.stream;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;

/** How a stream is compressed. An archive that is cut, corrupt or followed by garbage fails. */
public enum Packing {
  /** Plain, unless its first byte is one that starts an archive, and so no JSON. */
  UNSTATED,
  GZIP,
  ZSTD;

  private static final int GZIP_START = 0x1F;
  private static final int ZSTD_START = 0x28;

  /** Returns what a file's name says. */
  public static Packing ofName(String name) {
    return name.endsWith(".gz") ? GZIP : name.endsWith(".zst") ? ZSTD : UNSTATED;
  }

  /** Returns the unpacked bytes. To close them closes {@code packed}. */
  public InputStream unpack(InputStream packed) throws IOException {
    try {
      return unpack(new PushbackInputStream(packed));
    } catch (IOException e) {
      packed.close();
      throw e;
    }
  }

  private InputStream unpack(PushbackInputStream in) throws IOException {
    int first = in.read();
    if (first < 0) {
      return in;
    }
    in.unread(first);
    return switch (this == UNSTATED ? ofFirstByte(first) : this) {
      case UNSTATED -> in;
      case GZIP -> new Gunzip(in);
      case ZSTD ->
          new ZstdInputStreamNoFinalizer(new LastByteApart(in), RecyclingBufferPool.INSTANCE);
    };
  }

  /** Returns what a stream that starts so is taken for, if nothing is stated. */
  public static Packing ofFirstByte(int first) {
    return first == GZIP_START ? GZIP : first == ZSTD_START ? ZSTD : UNSTATED;
  }
}
