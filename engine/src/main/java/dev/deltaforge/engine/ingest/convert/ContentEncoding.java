package dev.deltaforge.engine.ingest.convert;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/**
 * Decompresses the body of an HTTP response. The WARC library can do that too, but it spins for
 * ever on some bodies that are cut short.
 */
final class ContentEncoding {
  private ContentEncoding() {}

  /** Returns at most {@code most} bytes, given the response's Content-Encoding headers. */
  static byte[] decode(byte[] body, List<String> headers, int most) throws IOException {
    String encoding = String.join(",", headers).toLowerCase(Locale.ROOT);
    InputStream packed = new ByteArrayInputStream(body);
    return switch (encoding) {
      case "", "identity", "none" -> read(packed, most);
      case "gzip", "x-gzip" -> read(new GZIPInputStream(packed), most);
      case "zstd" -> read(new ZstdInputStreamNoFinalizer(packed), most);
      case "deflate" -> inflate(body, most);
      default -> throw new IOException("the encoding " + encoding + " is not supported");
    };
  }

  /** The standard asks for zlib's header, but many servers leave it out. */
  private static byte[] inflate(byte[] body, int most) throws IOException {
    boolean hasHeader =
        body.length > 1
            && (body[0] & 0x0F) == 8
            && ((body[0] & 0xFF) << 8 | (body[1] & 0xFF)) % 31 == 0;
    Inflater inflater = new Inflater(/* nowrap= */ !hasHeader);
    try {
      byte[] page = read(new InflaterInputStream(new ByteArrayInputStream(body), inflater), most);
      if (inflater.needsDictionary()) {
        throw new IOException("the body needs a dictionary");
      }
      return page;
    } finally {
      inflater.end();
    }
  }

  private static byte[] read(InputStream in, int most) throws IOException {
    try (in) {
      return in.readNBytes(most);
    }
  }
}
