package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.formats.stream.StreamCompression;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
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

  /** The chunks are joined already. */
  private static final Set<String> UNCODED =
      Set.of("", "identity", "none", "binary", "7bit", "8bit", "chunked");

  private static final int SNIFFED_BYTES = 512;

  /** Fewer compressed bytes may lack a control character by chance. */
  private static final int SHORTEST_SURE_TEXT = 128;

  /**
   * As in the MIME Sniffing Standard: UTF-16 with its mark, or no bytes that only binaries have.
   */
  private static final Pattern TEXT =
      Pattern.compile("(?s)(\\xFE\\xFF|\\xFF\\xFE).*|[\\t\\n\\f\\r\\e -\\xFF]*");

  private static final Pattern MARKUP =
      Pattern.compile(
          "(?i)(\\xEF\\xBB\\xBF)?\\s*<(!doctype|!--|\\?xml|[a-z][a-z0-9]*[\\s>][\\s -~]{4})");

  private final int most;
  private final boolean mayBeCut;
  private final LongConsumer outgrow;

  /**
   * @param most how many bytes any layer may have
   * @param mayBeCut whether a body that breaks off gives what came before that
   * @param outgrow is told the size before a layer takes more memory than a usual record may
   */
  ContentEncoding(int most, boolean mayBeCut, LongConsumer outgrow) {
    this.most = most;
    this.mayBeCut = mayBeCut;
    this.outgrow = outgrow;
  }

  /** Undoes the codings that these headers list, the last one first. */
  byte[] decode(byte[] body, List<String> headers) throws IOException {
    String[] codings = String.join(",", headers).toLowerCase(Locale.ROOT).split(",", -1);
    if (codings.length > MOST_LAYERS) {
      throw new UnusablePage("it has over " + MOST_LAYERS + " encodings");
    }
    byte[] page = body;
    for (int i = codings.length - 1; i >= 0; i--) {
      page = decode(page, codings[i].strip());
    }
    return page;
  }

  /** Some archivers store a body decoded, and leave the header that it was sent with. */
  private byte[] decode(byte[] body, String coding) throws IOException {
    if (UNCODED.contains(coding) || startsAsMarkup(body, 0)) {
      return body;
    }
    InputStream compressed = new ByteArrayInputStream(body);
    try {
      return switch (coding) {
        case "gzip", "x-gzip" -> isText(body) && body.length > 0 ? body : read(new WholeGzip(body));
        case "br" -> read(new BrotliInputStream(compressed));
        case "zstd" ->
            read(StreamCompression.ZSTD.decompress(compressed, StreamCompression.Use.PAGE));
        case "deflate" -> inflate(body);
        default -> {
          // Browsers ignore what names no compression, such as a character set or aws-chunked.
          if (!isText(body) && WebEncoding.ofLabel(coding).isEmpty()) {
            throw new UnusablePage("its encoding is not supported");
          }
          yield body;
        }
      };
    } catch (IOException e) {
      if (body.length >= SHORTEST_SURE_TEXT && isText(body)) {
        return body;
      }
      throw e;
    }
  }

  /**
   * Returns whether the bytes from {@code start} on begin with a tag, and so are not compressed.
   */
  static boolean startsAsMarkup(byte[] bytes, int start) {
    return MARKUP.matcher(startOf(bytes, start)).lookingAt();
  }

  private static boolean isText(byte[] body) {
    return TEXT.matcher(startOf(body, 0)).matches();
  }

  /** Returns the bytes by which the kind of a body is told, each as a character. */
  static String startOf(byte[] bytes, int start) {
    return new String(bytes, start, Math.min(bytes.length - start, SNIFFED_BYTES), ISO_8859_1);
  }

  /** The standard asks for zlib's header, but many servers leave it out. */
  private byte[] inflate(byte[] body) throws IOException {
    boolean hasHeader =
        body.length > 1
            && (body[0] & 0x0F) == 8
            && ((body[0] & 0xFF) << 8 | (body[1] & 0xFF)) % 31 == 0;
    Inflater inflater = new Inflater(/* nowrap= */ !hasHeader);
    try {
      byte[] page = read(new InflaterInputStream(new ByteArrayInputStream(body), inflater));
      if (inflater.needsDictionary()) {
        throw new UnusablePage("the body needs a dictionary");
      }
      return page;
    } finally {
      inflater.end();
    }
  }

  /** Reads one layer, and closes it. */
  private byte[] read(InputStream in) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    byte[] buffer = new byte[8192];
    int count;
    try (in) {
      while ((count = in.read(buffer)) >= 0 && count <= most - out.size()) {
        if (out.size() + count > FieldChunker.LARGE_RECORD) {
          outgrow.accept(out.size() + (long) count);
        }
        out.write(buffer, 0, count);
      }
    } catch (IOException e) {
      if (!mayBeCut) {
        throw e;
      }
      count = -1;
    }
    if (count >= 0) {
      throw new UnusablePage("it has over " + (most >> 20) + " MiB");
    } else if (mayBeCut && out.size() == 0) {
      throw new UnusablePage("it was truncated to nothing");
    }
    return out.toByteArray();
  }

  /**
   * The JDK takes a later member whose header is cut or garbled for the end. Other bytes after the
   * last member are common on the web, and do no harm.
   */
  private static final class WholeGzip extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;

    private final byte[] body;
    private int unfilled;

    WholeGzip(byte[] body) throws IOException {
      super(new ByteArrayInputStream(body));
      this.body = body;
    }

    @Override
    protected void fill() throws IOException {
      super.fill();
      unfilled = in.available();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      int next = body.length - unfilled - inf.getRemaining() + TRAILER_BYTES;
      if (count < 0 && next < body.length && body[next] == (byte) GZIP_MAGIC) {
        throw new UnusablePage("its gzip data is cut short or garbled");
      }
      return count;
    }
  }
}
