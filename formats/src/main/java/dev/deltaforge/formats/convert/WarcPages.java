package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.formats.json.NamedValue;
import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.StreamCompression;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.netpreserve.jwarc.MessageHeaders;

/**
 * Reads a web archive. A {@link WarcCapture} that holds a page becomes a {@code url} and its {@code
 * html}, any other definite answer becomes a delete, and a revisit record or a 304 becomes a touch.
 * An input that takes {@linkplain FetchFields whole fetches} gets a record for either answer. Each
 * has {@linkplain FetchStamps its fetch's stamp}. All else is skipped. Damage to the archive itself
 * fails.
 */
public final class WarcPages implements FieldChunker.Records {
  private static final int LONGEST_URL = 1 << 20;
  private static final String TARGET = "WARC-Target-URI";

  /** The readers of an archive and of its compression look less far past a record than this. */
  private static final int READ_AHEAD = 1 << 20;

  /** So many records of metadata are passed in search of a request, within that look ahead. */
  private static final int MOST_NOTES = 8;

  private static final int LONGEST_NOTE = 64 << 10;

  private static final int MOST_DETOURS = 4_000;

  private final String deleteMarker;
  private final FetchFields wanted;
  private final Consumer<SkippedRecords> onSkipped;
  private final HeapLimits limits;

  /** What {@link #prepare} has read already. */
  private final Queue<List<NamedValue>> passed = new ArrayDeque<>();

  private InputStream in;
  private WarcRecord.Reader archive;
  private final DistantRequests requests = new DistantRequests();

  /** By its URL, each detour that is a failed fetch unless another answer follows. */
  private final Map<UUID, SkippedRecords> detours = new LinkedHashMap<>();

  /** The record before the current one, unless that is a request whose response has been seen. */
  private Entry before = Entry.NONE;

  /** The record after it, or the failure to begin that, if it was needed early. */
  private Entry ahead;

  private IOException failureAhead;

  /** How many of the crawler's notes, which give no line, came before that one. */
  private int notesPassed;

  /** A record that has been begun, and what it asks for if it is a request. */
  private record Entry(WarcRecord record, BlockCheck check, WarcRequest request) {
    static final Entry NONE = new Entry(null, null, WarcRequest.NONE);

    /** Returns whether it is the request of a response beside it, as far as they tell. */
    boolean asksFor(WarcRecord response) {
      return request.isKnown()
          && urlsIn(record, TARGET).equals(urlsIn(response, TARGET))
          && mayName(record, response)
          && mayName(response, record);
    }

    boolean isLinkedTo(WarcRecord response) {
      return record != null && DistantRequests.areLinked(record, response);
    }

    boolean isShortNote() {
      return record != null
          && record.headers().contains("WARC-Type", "metadata")
          && record
              .headers()
              .first("Content-Length")
              .filter(it -> it.matches("[0-9]{1,9}") && Integer.parseInt(it) <= LONGEST_NOTE)
              .isPresent();
    }

    private static boolean mayName(WarcRecord one, WarcRecord other) {
      List<String> named = one.headers().all("WARC-Concurrent-To");
      return named.isEmpty() || named.containsAll(other.headers().all("WARC-Record-ID"));
    }
  }

  /**
   * Takes over {@code in}.
   *
   * @param onSkipped is told of each skipped record whose page may exist
   */
  public WarcPages(
      InputStream in,
      String deleteMarker,
      FetchFields wanted,
      Consumer<SkippedRecords> onSkipped,
      HeapLimits limits) {
    this.limits = limits;
    this.wanted = wanted;
    this.in = in;
    this.deleteMarker = deleteMarker;
    this.onSkipped = onSkipped;
  }

  @Override
  public List<NamedValue> next(Runnable outgrow) throws IOException {
    return passed.isEmpty() ? read(outgrow) : passed.remove();
  }

  /** A record that is too large to be read, such as a video, is passed over as it arrives. */
  @Override
  public void prepare(LongConsumer gather) {
    try {
      while (sizeAhead() > 0 && WarcCapture.isTooLarge(ahead.record())) {
        passed.add(read(() -> {}));
      }
    } catch (IOException e) {
      failureAhead = e;
    }
    gather.accept(bytesForNext());
  }

  private List<NamedValue> read(Runnable outgrow) throws IOException {
    try {
      if (notesPassed > 0) {
        notesPassed--;
        return List.of();
      } else if (failureAhead != null) {
        throw failureAhead;
      }
      Entry entry = ahead != null ? ahead : begin();
      ahead = null;
      if (entry.record() == null) {
        reportDetoursBeyond(0);
        return null;
      }
      List<String> urls = urlsIn(entry.record(), TARGET);
      boolean isOnWeb = !urls.isEmpty() && urls.get(0).regionMatches(true, 0, "http", 0, 4);
      List<NamedValue> fields = List.of();
      if (isOnWeb && entry.request().isKnown()) {
        requests.add(entry.record(), urls.get(0), entry.request());
      }
      if (isOnWeb) {
        fields = fieldsOf(entry.record(), urls, outgrow, entry.check());
      } else {
        entry.check().finish();
      }
      before = entry.request().isKnown() ? entry : Entry.NONE;
      return fields;
    } catch (RuntimeException e) {
      throw Corruption.of(e);
    }
  }

  @Override
  public long bytesForNext() {
    return passed.isEmpty() ? Math.min(sizeAhead(), Long.MAX_VALUE - READ_AHEAD) + READ_AHEAD : 0;
  }

  /** Begins the next record, whose header lies within the look ahead of the last. */
  private long sizeAhead() {
    if (ahead == null && failureAhead == null) {
      lookAhead();
    }
    try {
      return failureAhead != null || ahead.record() == null ? 0 : ahead.record().body().size();
    } catch (IOException e) {
      failureAhead = e;
      return 0;
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  /** At the end, the entry has no record. */
  private Entry begin() throws IOException {
    WarcRecord record = archive == null ? first() : archive.next();
    if (record == null) {
      return Entry.NONE;
    }
    BlockCheck check = new BlockCheck(record);
    check.checkHeader();
    if (record.headers().contains("WARC-Type", "request")) {
      check.begin(
          record.body().stream()
              .readNBytes((int) Math.min(record.body().size(), WarcRequest.LONGEST_HEADER)));
    }
    WarcRequest request = WarcRequest.of(check.start());
    return new Entry(record, check, request);
  }

  /**
   * Some crawlers write a request before its response, others after it, and some write none.
   * Returns {@link WarcRequest#NONE} if it is not next to it.
   */
  private WarcRequest nearestRequestOf(WarcRecord response) {
    if (before.asksFor(response)) {
      return before.request();
    }
    lookAhead();
    return requestAhead(response);
  }

  /** Returns a request that is further away, and names the response or is named. */
  private WarcRequest distantRequestOf(WarcRecord response, String url, WarcCapture capture) {
    WarcRequest request = requests.requestOf(response, url);
    while (!request.isKnown() && notesPassed < MOST_NOTES && ahead != null && ahead.isShortNote()) {
      lookAhead();
      request =
          ahead != null && ahead.isLinkedTo(response) ? requestAhead(response) : WarcRequest.NONE;
    }
    if (!request.isKnown()
        && (capture.kind() == WarcCapture.Kind.PAGE || capture.kind() == WarcCapture.Kind.GONE)) {
      requests.takeForGet(response, url);
    }
    return request.isKnown() ? request : WarcRequest.FOR_A_PAGE;
  }

  /** Begins the next record, after finishing the note that is {@link #ahead}, if there is one. */
  private void lookAhead() {
    Entry note = ahead;
    ahead = null;
    try {
      if (note != null) {
        note.check().finish();
        notesPassed++;
      }
      ahead = begin();
    } catch (IOException | RuntimeException e) {
      failureAhead = e instanceof IOException io ? io : Corruption.of((RuntimeException) e);
    }
  }

  private WarcRequest requestAhead(WarcRecord response) {
    if (ahead == null || !ahead.asksFor(response)) {
      return WarcRequest.NONE;
    }
    WarcRequest request = ahead.request();
    ahead = new Entry(ahead.record(), ahead.check(), WarcRequest.NONE);
    return request;
  }

  private WarcRecord first() throws IOException {
    // A .warc.gz may have been compressed again for its upload.
    in = StreamCompression.UNSTATED.decompress(in);
    archive = new WarcRecord.Reader(in);
    return Optional.ofNullable(archive.next())
        .orElseThrow(() -> new IOException("it has no records"));
  }

  private List<NamedValue> fieldsOf(
      WarcRecord record, List<String> urls, Runnable outgrow, BlockCheck check) throws IOException {
    String url = urls.get(0);
    NamedValue key = NamedValue.ofText("url", url.getBytes(UTF_8));
    LongConsumer outgrowIfAllowed =
        bytes -> {
          limits.checkPage(bytes);
          outgrow.run();
        };
    WarcCapture capture = WarcCapture.of(record, url, wanted, outgrowIfAllowed, check);
    check.finish();
    boolean hasUrl = urls.size() == 1 && key.size() <= LONGEST_URL;
    // The library has replaced the bytes, so several URLs would have this one key.
    if (!hasUrl || url.indexOf('\uFFFD') >= 0) {
      capture =
          capture.discarded(
              hasUrl ? "its URL is not UTF-8" : "its URL is too long, or it has several", wanted);
    }
    String type = record.headers().first("WARC-Type").orElse("");
    boolean isResponse = type.equals("response") || type.equals("revisit");
    WarcRequest nearest = isResponse ? nearestRequestOf(record) : WarcRequest.FOR_A_PAGE;
    capture =
        (nearest.isKnown() ? nearest : distantRequestOf(record, url, capture))
            .judge(capture, wanted);
    if ((capture.kind() == WarcCapture.Kind.PAGE || capture.kind() == WarcCapture.Kind.GONE)
        && WarcDates.isGarbledIn(record.headers())) {
      capture = WarcCapture.failed("its WARC-Date cannot be read");
    }
    return lineOf(record, url, key, capture);
  }

  private List<NamedValue> lineOf(
      WarcRecord record, String url, NamedValue key, WarcCapture capture) {
    if (capture.isDetour()) {
      detours.put(hashOf(url), SkippedRecords.ofFailed(capture.reason(), url));
      reportDetoursBeyond(MOST_DETOURS);
      return List.of();
    } else if (!detours.isEmpty() && capture.kind() != WarcCapture.Kind.SILENT) {
      detours.remove(hashOf(url));
    }
    MessageHeaders warc = record.headers();
    return switch (capture.kind()) {
      case PAGE, GONE -> {
        NamedValue stamped = key.stamped(FetchStamps.ofAnswer(warc, capture, wanted));
        if (wanted.isWhole()) {
          yield wanted.recordOf(stamped, capture);
        }
        yield List.of(
            stamped,
            capture.kind() == WarcCapture.Kind.PAGE
                ? NamedValue.ofText("html", capture.html())
                : NamedValue.ofTrue(deleteMarker));
      }
      case UNCHANGED -> {
        onSkipped.accept(SkippedRecords.ofUnchanged(capture.reason(), url));
        boolean isOfOtherUrl =
            !urlsIn(record, "WARC-Refers-To-Target-URI").stream().allMatch(url::equals);
        yield List.of(
            key.stamped(FetchStamps.ofRevisit(warc, capture.head(), isOfOtherUrl, wanted)));
      }
      case FAILED -> {
        onSkipped.accept(SkippedRecords.ofFailed(capture.reason(), url));
        yield List.of();
      }
      case SILENT -> List.of();
    };
  }

  private void reportDetoursBeyond(int kept) {
    for (var oldest = detours.values().iterator(); detours.size() > kept; oldest.remove()) {
      onSkipped.accept(oldest.next());
    }
  }

  private static UUID hashOf(String url) {
    return UUID.nameUUIDFromBytes(url.getBytes(UTF_8));
  }

  /** Some writers of WARC 1.0 put a URL in angle brackets. */
  private static List<String> urlsIn(WarcRecord record, String header) {
    return record.headers().all(header).stream()
        .map(
            url ->
                url.startsWith("<") && url.endsWith(">") ? url.substring(1, url.length() - 1) : url)
        .toList();
  }
}
