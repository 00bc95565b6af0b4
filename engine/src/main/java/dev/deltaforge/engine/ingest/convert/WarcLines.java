package dev.deltaforge.engine.ingest.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.netpreserve.jwarc.HttpResponse;
import org.netpreserve.jwarc.LengthedBody;
import org.netpreserve.jwarc.WarcReader;
import org.netpreserve.jwarc.WarcRecord;
import org.netpreserve.jwarc.WarcResponse;

/**
 * Reads a web archive. An HTML response with status 200 becomes a {@code url} and its {@code html},
 * and a 404 or 410 becomes a delete. All else is skipped, and so is a response that its web server
 * garbled, or whose page or URL is too large. Damage to the archive itself fails.
 */
public final class WarcLines extends Conversion {
  private static final int LARGEST_PAGE = 64 << 20;
  private static final int LONGEST_URL = 1 << 20;

  /** JSON takes six bytes for a control character, so a page full of them would fill the heap. */
  private static final int MOST_CONTROL_CHARACTERS = 1 << 20;

  private static final int LARGEST_RESPONSE = LARGEST_PAGE + (4 << 20);
  private static final Set<String> HTML = Set.of("text/html", "application/xhtml+xml");

  private final InputStream in;
  private final String deleteMarker;
  private WarcReader archive;

  /** Takes over {@code in}, which is not compressed. */
  public WarcLines(InputStream in, String deleteMarker) {
    this.in = in;
    this.deleteMarker = deleteMarker;
  }

  /** What a response says of its page: that it has this UTF-8, or else that it is gone. */
  private record News(Optional<byte[]> html) {}

  @Override
  boolean convertNext(JsonGenerator out) throws IOException {
    if (archive == null) {
      archive = new WarcReader(in);
      // A crawler copies URLs into the archive's headers, control characters included.
      archive.setLenient(true);
    }
    WarcRecord record = archive.next().orElse(null);
    if (record == null) {
      return false;
    }
    if (record instanceof WarcResponse response && isWholeHttp(response)) {
      Optional<News> news = newsIn(response.body().stream().readAllBytes());
      if (news.isPresent()) {
        write(response.target(), news.get(), out);
      }
    }
    record.body().consume();
    return true;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private void write(String url, News news, JsonGenerator out) throws IOException {
    out.writeStartObject();
    out.writeStringField("url", url);
    if (news.html().isPresent()) {
      out.writeFieldName("html");
      out.writeUTF8String(news.html().get(), 0, news.html().get().length);
    } else {
      out.writeBooleanField(deleteMarker, true);
    }
    out.writeEndObject();
  }

  private static boolean isWholeHttp(WarcResponse response) throws IOException {
    try {
      String url = String.valueOf(response.target());
      return url.regionMatches(true, 0, "http", 0, 4)
          && url.getBytes(StandardCharsets.UTF_8).length <= LONGEST_URL
          && response.segmentNumber().isEmpty()
          && response.body().size() <= LARGEST_RESPONSE;
    } catch (IllegalArgumentException repeatedOrMalformedHeader) {
      return false;
    }
  }

  /** The response is already in memory, so whatever fails here is the web server's fault. */
  private static Optional<News> newsIn(byte[] response) {
    try {
      // Given the length, the parser also reads a body that ends with its connection.
      HttpResponse http =
          HttpResponse.parse(
              LengthedBody.create(channelOf(response), ByteBuffer.allocate(0), response.length));
      if (http.status() == 404 || http.status() == 410) {
        return Optional.of(new News(Optional.empty()));
      }
      String type = http.headers().first("Content-Type").orElse("");
      String base = type.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
      if (http.status() != 200 || !HTML.contains(base)) {
        return Optional.empty();
      }
      if (http.headers().first("Content-Length").isPresent()) {
        // Without the length it trusts this header, and so notices a page that was cut short.
        http = HttpResponse.parse(channelOf(response));
      }
      byte[] body = http.body().stream().readAllBytes();
      List<String> encodings = http.headers().all("Content-Encoding");
      return Optional.of(ContentEncoding.decode(body, encodings, LARGEST_PAGE + 1))
          .filter(page -> page.length <= LARGEST_PAGE)
          .map(page -> Charsets.decode(page, type))
          .filter(WarcLines::fits)
          .map(html -> new News(Optional.of(html.getBytes(StandardCharsets.UTF_8))));
    } catch (IOException | RuntimeException | StackOverflowError e) {
      // The JDK's gzip recurses once for each empty member.
      return Optional.empty();
    }
  }

  private static ReadableByteChannel channelOf(byte[] bytes) {
    return Channels.newChannel(new ByteArrayInputStream(bytes));
  }

  /** The limit is on the page as UTF-8, which can be three times the size that it was sent in. */
  private static boolean fits(String html) {
    long bytes = 0;
    int controls = 0;
    for (int i = 0; i < html.length(); i++) {
      char c = html.charAt(i);
      bytes += c < 0x80 ? 1 : c < 0x800 || Character.isSurrogate(c) ? 2 : 3;
      controls += c < ' ' && c != '\n' && c != '\r' && c != '\t' && c != '\f' ? 1 : 0;
    }
    return bytes <= LARGEST_PAGE && controls <= MOST_CONTROL_CHARACTERS;
  }
}
