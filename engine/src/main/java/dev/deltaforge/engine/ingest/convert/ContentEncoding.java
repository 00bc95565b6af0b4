package dev.deltaforge.engine.ingest.convert;

import dev.deltaforge.engine.ingest.stream.Packing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.brotli.dec.BrotliInputStream;

/**
 * Decompresses the body of an HTTP response. The WARC library can do that too, but it spins for
 * ever on some bodies that are cut short.
 */
final class ContentEncoding {
  /** Each layer may cost as much as the largest page does. */
  private static final int MOST_LAYERS = 5;

  private ContentEncoding() {}

  /**
   * Undoes the codings that these headers list, the last one first.
   *
   * @throws IOException also if any layer has over {@code most} bytes
   */
  static byte[] decode(byte[] body, List<String> headers, int most) throws IOException {
    String[] codings = String.join(",", headers).toLowerCase(Locale.ROOT).split(",", -1);
    if (codings.length > MOST_LAYERS) {
      throw new IOException("it has over " + MOST_LAYERS + " encodings");
    }
    byte[] page = body;
    for (int i = codings.length - 1; i >= 0; i--) {
      page = decode(page, codings[i].strip(), most + 1);
      if (page.length > most) {
        throw new IOException("it has over " + (most >> 20) + " MiB");
      }
    }
    return page;
  }

  private static byte[] decode(byte[] body, String coding, int most) throws IOException {
    InputStream packed = new ByteArrayInputStream(body);
    return switch (coding) {
      // The WARC library has joined the chunks already.
      case "", "identity", "none", "chunked" -> body;
      case "gzip", "x-gzip" -> read(new GZIPInputStream(packed), most);
      case "br" -> read(new BrotliInputStream(packed), most);
      case "zstd" -> read(Packing.ZSTD.unpack(packed), most);
      case "deflate" -> inflate(body, most);
      default -> throw new IOException("its encoding is not supported");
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
