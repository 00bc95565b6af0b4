package dev.deltaforge.engine.ingest.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.engine.ingest.stream.Packing;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import org.netpreserve.jwarc.WarcCompression;
import org.netpreserve.jwarc.WarcReader;
import org.netpreserve.jwarc.WarcRecord;

/**
 * Reads a web archive. A {@link Capture} that holds a page becomes a {@code url} and its {@code
 * html}, and one of a page that is gone becomes a delete. All else is skipped. Damage to the
 * archive itself fails.
 */
public final class WarcLines extends Conversion {
  /** Raise it when a file gives other lines than before, so that snapshots parse it anew. */
  public static final int REVISION = 3;

  private static final int LONGEST_URL = 1 << 20;

  private final String deleteMarker;
  private final Consumer<Gaps> gaps;
  private InputStream in;
  private WarcReader archive;

  /** Takes over {@code in}. {@code gaps} hears of each skipped record whose page may exist. */
  public WarcLines(InputStream in, String deleteMarker, Consumer<Gaps> gaps) {
    this.in = in;
    this.deleteMarker = deleteMarker;
    this.gaps = gaps;
  }

  @Override
  boolean convertNext(JsonGenerator out) throws IOException {
    WarcRecord record = archive == null ? first() : archive.next().orElse(null);
    if (record == null) {
      return false;
    }
    List<String> urls = urlsIn(record, "WARC-Target-URI");
    if (!urls.isEmpty() && urls.get(0).regionMatches(true, 0, "http", 0, 4)) {
      convert(record, urls, out);
    }
    record.body().consume();
    return true;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private WarcRecord first() throws IOException {
    // A .warc.gz may have been compressed again for its upload. The library would unpack it too,
    // but only our own reader is known to notice every cut.
    in = Packing.UNSTATED.unpack(in);
    archive = new WarcReader(in);
    if (archive.compression() != WarcCompression.NONE) {
      throw new IOException("it is compressed too many times");
    }
    // A crawler copies URLs into the archive's headers, control characters included.
    archive.setLenient(true);
    return archive.next().orElseThrow(() -> new IOException("it has no records"));
  }

  private void convert(WarcRecord record, List<String> urls, JsonGenerator out) throws IOException {
    String url = urls.get(0);
    Capture capture = Capture.of(record);
    if (capture.kind() != Capture.Kind.NO_PAGE
        && (urls.size() > 1 || url.getBytes(UTF_8).length > LONGEST_URL)) {
      capture = Capture.failed("its URL is too long, or it has several");
    }
    switch (capture.kind()) {
      case PAGE, GONE -> write(url, capture, out);
      case UNCHANGED -> {
        boolean ofOtherUrl = !urls.containsAll(urlsIn(record, "WARC-Refers-To-Target-URI"));
        gaps.accept(Gaps.ofUnchanged(describe(url, capture), ofOtherUrl ? 1 : 0));
      }
      case FAILED -> gaps.accept(Gaps.ofFailed(describe(url, capture)));
      case NO_PAGE -> {}
    }
  }

  private void write(String url, Capture capture, JsonGenerator out) throws IOException {
    out.writeStartObject();
    out.writeStringField("url", url);
    if (capture.kind() == Capture.Kind.PAGE) {
      byte[] html = capture.text().getBytes(UTF_8);
      out.writeFieldName("html");
      out.writeUTF8String(html, 0, html.length);
    } else {
      out.writeBooleanField(deleteMarker, true);
    }
    out.writeEndObject();
  }

  /** Some writers of WARC 1.0 put a URL in angle brackets. */
  private static List<String> urlsIn(WarcRecord record, String header) {
    return record.headers().all(header).stream()
        .map(
            url ->
                url.startsWith("<") && url.endsWith(">") ? url.substring(1, url.length() - 1) : url)
        .toList();
  }

  private static String describe(String url, Capture capture) {
    return "%.200s (%.100s)".formatted(url, capture.text());
  }
}
