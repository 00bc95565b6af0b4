package dev.deltaforge.corpus;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** How a batch's lines are packed. Both compressors run at their fastest usual level. */
public enum Compression {
  PLAIN(".jsonl"),
  GZ(".jsonl.gz"),
  ZST(".jsonl.zst");

  private final String suffix;

  Compression(String suffix) {
    this.suffix = suffix;
  }

  /** Returns how the names of such files end. */
  public String suffix() {
    return suffix;
  }

  /** Returns a stream that packs into {@code out}, and that closes it when it is closed. */
  public OutputStream pack(OutputStream out) throws IOException {
    return switch (this) {
      case PLAIN -> out;
      case GZ -> new FastGzip(out);
      case ZST -> new ZstdOutputStream(out, 1).setChecksum(true);
    };
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
