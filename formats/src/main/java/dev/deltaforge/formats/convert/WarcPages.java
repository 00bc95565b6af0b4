package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.formats.json.NamedValue;
import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.StreamCompression;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.netpreserve.jwarc.WarcCompression;
import org.netpreserve.jwarc.WarcReader;
import org.netpreserve.jwarc.WarcRecord;

/**
 * Reads a web archive. A {@link WarcCapture} that holds a page becomes a {@code url} and its {@code
 * html}, and one of a page that is gone becomes a delete. All else is skipped. Damage to the
 * archive itself fails.
 */
public final class WarcPages implements FieldChunker.Records {
  private static final int LONGEST_URL = 1 << 20;

  /** The readers of an archive and of its compression look less far past a record than this. */
  private static final int READ_AHEAD = 1 << 20;

  private final LongConsumer gather;
  private final String deleteMarker;
  private final Consumer<SkippedRecords> onSkipped;
  private final HeapLimits limits;
  private InputStream in;
  private WarcReader archive;

  /**
   * Takes over {@code in}.
   *
   * @param gather waits until so many more bytes of the archive have arrived
   * @param onSkipped is told of each skipped record whose page may exist
   */
  public WarcPages(
      InputStream in,
      LongConsumer gather,
      String deleteMarker,
      Consumer<SkippedRecords> onSkipped,
      HeapLimits limits) {
    this.limits = limits;
    this.in = in;
    this.gather = gather;
    this.deleteMarker = deleteMarker;
    this.onSkipped = onSkipped;
  }

  @Override
  public List<NamedValue> next(Runnable outgrow) throws IOException {
    try {
      WarcRecord record = archive == null ? first() : archive.next().orElse(null);
      if (record == null) {
        return null;
      }
      List<String> urls = urlsIn(record, "WARC-Target-URI");
      boolean isOnWeb = !urls.isEmpty() && urls.get(0).regionMatches(true, 0, "http", 0, 4);
      BlockCheck check = new BlockCheck(record);
      List<NamedValue> fields = isOnWeb ? fieldsOf(record, urls, outgrow, check) : List.of();
      check.finish();
      return fields;
    } catch (RuntimeException e) {
      throw Corruption.of(e);
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private WarcRecord first() throws IOException {
    // A .warc.gz may have been compressed again for its upload. The library would decompress it
    // too,
    // but only our own reader is known to notice every cut.
    in = StreamCompression.UNSTATED.decompress(in);
    archive = new WarcReader(in);
    if (archive.compression() != WarcCompression.NONE) {
      throw new IOException("it is compressed too many times");
    }
    // A crawler copies URLs into the archive's headers, control characters included.
    archive.setLenient(true);
    return archive.next().orElseThrow(() -> new IOException("it has no records"));
  }

  private List<NamedValue> fieldsOf(
      WarcRecord record, List<String> urls, Runnable outgrow, BlockCheck check) throws IOException {
    String url = urls.get(0);
    NamedValue key = NamedValue.ofText("url", url.getBytes(UTF_8));
    long size = record.body().size();
    LongConsumer outgrowOnceArrived =
        bytes -> {
          limits.checkPage(bytes);
          // Or else a slow client would hold the turn for as long as it takes to send the page.
          gather.accept(size + READ_AHEAD);
          outgrow.run();
        };
    WarcCapture capture = WarcCapture.of(record, outgrowOnceArrived, check);
    if (capture.kind() != WarcCapture.Kind.NO_PAGE
        && (urls.size() > 1 || key.size() > LONGEST_URL)) {
      capture = WarcCapture.failed("its URL is too long, or it has several");
    } else if (capture.kind() != WarcCapture.Kind.NO_PAGE && url.indexOf('\uFFFD') >= 0) {
      // The library has replaced the bytes, so several URLs would have this one key.
      capture = WarcCapture.failed("its URL is not UTF-8");
    }
    switch (capture.kind()) {
      case PAGE -> {
        return List.of(key, NamedValue.ofText("html", capture.html()));
      }
      case GONE -> {
        return List.of(key, NamedValue.ofTrue(deleteMarker));
      }
      case UNCHANGED -> {
        boolean ofOtherUrl = !urls.containsAll(urlsIn(record, "WARC-Refers-To-Target-URI"));
        onSkipped.accept(SkippedRecords.ofUnchanged(describe(url, capture), ofOtherUrl ? 1 : 0));
      }
      case FAILED -> onSkipped.accept(SkippedRecords.ofFailed(describe(url, capture)));
      case NO_PAGE -> {}
    }
    return List.of();
  }

  /** Some writers of WARC 1.0 put a URL in angle brackets. */
  private static List<String> urlsIn(WarcRecord record, String header) {
    return record.headers().all(header).stream()
        .map(
            url ->
                url.startsWith("<") && url.endsWith(">") ? url.substring(1, url.length() - 1) : url)
        .toList();
  }

  private static String describe(String url, WarcCapture capture) {
    return "%.200s (%.100s)".formatted(url, capture.reason());
  }
}
