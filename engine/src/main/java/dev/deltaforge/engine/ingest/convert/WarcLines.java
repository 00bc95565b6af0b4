package dev.deltaforge.engine.ingest.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.netpreserve.jwarc.HttpResponse;
import org.netpreserve.jwarc.WarcReader;
import org.netpreserve.jwarc.WarcRecord;
import org.netpreserve.jwarc.WarcResponse;

/**
 * Reads a web archive. An HTML response with status 200 becomes a {@code url} and its {@code html},
 * and a 404 or 410 becomes a delete. All else is skipped, and so is a response that its web server
 * garbled. Damage to the archive itself fails.
 */
public final class WarcLines extends Conversion {
  private static final int LARGEST_PAGE = 64 << 20;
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

  /** What a response says of its page: that it has this text, or else that it is gone. */
  private record News(Optional<String> html) {}

  @Override
  boolean convertNext(JsonGenerator out) throws IOException {
    if (archive == null) {
      archive = new WarcReader(in);
    }
    WarcRecord record = archive.next().orElse(null);
    if (record == null) {
      return false;
    }
    if (record instanceof WarcResponse response && isHttp(response)) {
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
      out.writeStringField("html", news.html().get());
    } else {
      out.writeBooleanField(deleteMarker, true);
    }
    out.writeEndObject();
  }

  private static boolean isHttp(WarcResponse response) throws IOException {
    return String.valueOf(response.target()).regionMatches(true, 0, "http", 0, 4)
        && response.segmentNumber().isEmpty()
        && response.body().size() <= LARGEST_RESPONSE;
  }

  /** The response is already in memory, so whatever fails here is the web server's fault. */
  private static Optional<News> newsIn(byte[] response) {
    try {
      HttpResponse http =
          HttpResponse.parse(Channels.newChannel(new ByteArrayInputStream(response)));
      if (http.status() == 404 || http.status() == 410) {
        return Optional.of(new News(Optional.empty()));
      }
      String type = http.headers().first("Content-Type").orElse("");
      String base = type.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
      if (http.status() != 200 || !HTML.contains(base)) {
        return Optional.empty();
      }
      try (InputStream body = http.bodyDecoded().stream()) {
        byte[] page = body.readNBytes(LARGEST_PAGE + 1);
        return page.length > LARGEST_PAGE
            ? Optional.empty()
            : Optional.of(new News(Optional.of(Charsets.decode(page, type))));
      }
    } catch (IOException | RuntimeException e) {
      return Optional.empty();
    }
  }
}
