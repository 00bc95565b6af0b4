package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static dev.deltaforge.formats.ingest.Site.page;
import static dev.deltaforge.formats.ingest.Site.pages;
import static dev.deltaforge.protocol.Submission.Kind.CONFIRMED_SNAPSHOT;
import static dev.deltaforge.protocol.Submission.Kind.SNAPSHOT;
import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.convert.FetchFields;
import dev.deltaforge.formats.convert.WarcPages;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.json.NamedValue;
import dev.deltaforge.formats.source.Reading;
import dev.deltaforge.formats.source.Source;
import dev.deltaforge.formats.source.SourceReader;
import dev.deltaforge.formats.source.UploadSource;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.Chunker.Chunk;
import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadAdmission;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.model.Batch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netpreserve.jwarc.WarcDigest;

class WarcTest extends SiteTest {
  private static final String HTML =
      "HTTP/1.1 200 OK\r\nContent-Type: text/html; charset=iso-8859-1\r\n";
  private static final String CHUNKED = "Transfer-Encoding: chunked\r\n";
  private static final String CAPPED = "\r\nWARC-Truncated: length";
  private static final String TEXT =
      "<html><body>" + "the information available in the world, ".repeat(3) + "</body></html>";

  /** Wget wrote this, crawling a small site whose index links to each kind of answer. */
  private static byte[] crawl() throws IOException {
    try (InputStream in = WarcTest.class.getResourceAsStream("wget.warc.gz")) {
      return in.readAllBytes();
    }
  }

  private static String url(String path) {
    return "http://site.test/" + path;
  }

  @Test
  void htmlResponsesBecomePagesAndGoneOnesDeletes() throws IOException {
    site.file("before", page(url("404"), "") + page(url("410"), "") + page(url("500"), "stays"));
    site.file("crawl.warc.gz", crawl());
    site.submit("before");

    Submitted submitted = site.submit("crawl.warc.gz");

    Map<String, String> pages = site.publish();
    assertThat(pages.remove(url(""))).contains("href");
    assertThat(pages)
        .isEqualTo(
            Map.of(
                url("latin"),
                "café €",
                url("meta"),
                "<meta charset=shift_jis>日本語",
                url("bom"),
                "żółw",
                url("chunked-gzip"),
                "packed ünd cut",
                url("garbled"),
                "not gzip at all",
                url("500"),
                "stays"));
    assertThat(submitted.skipped()).isEqualTo(23 - 6 - 3);
  }

  @Test
  void anArchiveIsADuplicateWhicheverOfItsPagesALaterJobsChecksSkip() throws IOException {
    Submission batch = Submission.fresh();
    Input<Site.Page> lax = Input.of("pages", Site.Page.class, "url");
    Path file =
        site.file("a.warc", response(url("a b"), "", "skipped") + response(url("c"), "", "kept"));
    Path other =
        site.file("b.warc", response(url("a b"), "", "other") + response(url("c"), "", "kept"));
    site.submit(batch, "a.warc");

    try (Ingest later =
        new Ingest(
            site.store, JobCode.of("lax", job -> job.output("copy", job.input(lax), "url")), 1)) {
      assertThat(later.submit(batch, List.of(file)).duplicate()).isTrue();
      assertRefused(() -> later.submit(batch, List.of(other)), ErrorCode.ID_REUSED);
      later.submit(batch.withId("lax"), List.of(file));
    }
    assertThat(site.submit(batch.withId("lax"), "a.warc").duplicate()).isTrue();
  }

  @Test
  void cutArchiveIsRefused() throws IOException {
    byte[] plain =
        StreamCompression.GZIP.decompress(new ByteArrayInputStream(crawl())).readAllBytes();
    String text = new String(plain, ISO_8859_1);
    site.file("a.warc.gz", Arrays.copyOf(crawl(), crawl().length - 3));
    site.file("not.warc", page("a", "b"));

    assertRefused(() -> site.submit("a.warc.gz"), BAD_INPUT, "cut short");
    assertRefused(() -> site.submit("not.warc"), BAD_INPUT, "record 1 of");
    for (String inside : List.of("Type: response", "200 OK", "href")) {
      site.file("a.warc", Arrays.copyOf(plain, text.indexOf(inside)));
      assertRefused(() -> site.submit("a.warc"), BAD_INPUT, "record 3 of");
    }
  }

  static Stream<Named<String>> badResponses() throws IOException {
    String gzip = "Content-Encoding: gzip\r\n";
    return Stream.of(
        named("too large as UTF-8", response(url("a"), gzip, gzipped("\u0080".repeat(22 << 20)))),
        named("too large as JSON", response(url("a"), gzip, gzipped("\0".repeat(2 << 20)))),
        named("cut short", response(url("a"), "Content-Length: 9\r\n", "cut")),
        named("not gzip", response(url("a"), gzip, "\1\2garbled")),
        named("cut gzip", response(url("a"), gzip, gzipped("text").substring(0, 13))),
        named(
            "cut in a later member",
            response(url("a"), gzip, gzipped("te") + gzipped("xt").substring(0, 6))),
        named("cut deflate", response(url("a"), "Content-Encoding: deflate\r\n", "abc")),
        named("cut zstd", response(url("a"), "Content-Encoding: zstd\r\n", "abc")),
        named(
            "empty members",
            response(
                url("a"),
                gzip,
                gzipped("").repeat(100_000) + "\37\213\10" + gzipped("text").substring(3, 13))),
        named(
            "an unknown encoding", response(url("a"), "Content-Encoding: dcb\r\n", "\377DCB\1\2")),
        named("cut after a chunk", response(url("a"), CHUNKED, "2\r\nab\r\n")),
        named("truncated by the crawler", response(url("a\r\nWARC-Truncated: time"), "", "te")),
        named("truncated to nothing", response(url("a") + CAPPED, "", "")),
        named("a truncated bomb", response(url("a") + CAPPED, gzip, gzipped("a".repeat(65 << 20)))),
        named(
            "an unknown type",
            response(url("a"), "", "t")
                .replace("text/html; charset=iso-8859-1", "%-29s".formatted("unknown/unknown"))),
        named("an endless header", response(url("a"), "a:b\r\n".repeat(60_000), "text")),
        named("only an interim response", record("response", url("a"), "HTTP/1.1 100 Go\r\n\r\n")),
        named("no Content-Type", record("response", url("a"), "HTTP/1.1 200 OK\r\n\r\ntext")),
        named("not HTTP", record("response", url("a"), "<html>text")),
        named("no response at all", record("response", url("a"), "")),
        named("a server's error", status(url("a"), 503)),
        named("a rate limit", status(url("a"), 429)),
        named("a range", status(url("a"), 206)),
        named("bad chunks", response(url("a"), "Transfer-Encoding: chunked\r\n", "9\r\nab")),
        named("a chunk too long", response(url("a"), CHUNKED, "1\r\nab\r\n0\r\n\r\n")),
        named("a garbled chunk", response(url("a"), CHUNKED, "1\r\na\r\nx\r\nb\r\n0\r\n\r\n")),
        named("cut after a line feed", response(url("a"), CHUNKED, "9\nab")),
        named("cut with two lengths", response(url("a"), "Content-Length: 9, 9\r\n", "cut")),
        named("a URL in Latin-1", response(url("b\344r"), "", "text")),
        named("refused by the job", response(url("a b"), "", "text")),
        named("a control character in the URL", response(url("a\1 b"), "", "text")),
        named("a huge URL", response(url("a".repeat(1 << 20)), "", "text")),
        named("two URLs", response(url("a\r\nWARC-Target-URI: http://b/"), "", "text")),
        named("a bad segment", response(url("a\r\nWARC-Segment-Number: x"), "", "text")));
  }

  @ParameterizedTest
  @MethodSource("badResponses")
  void oneBadResponseIsSkippedAndCounted(String bad) throws IOException {
    String archive = response(url("1"), "", "one") + bad + response(url("2"), "", "two");
    site.file("crawl.warc", archive.getBytes(ISO_8859_1));

    assertThat(site.submit("crawl.warc").skipped()).isOne();
    assertThat(site.publish()).isEqualTo(Map.of(url("1"), "one", url("2"), "two"));
  }

  @ParameterizedTest
  @MethodSource("badResponses")
  void aSnapshotWithABadResponseMustBeConfirmed(String bad) throws IOException {
    site.file("crawl.warc", (response(url("1"), "", "one") + bad).getBytes(ISO_8859_1));

    assertRefused(() -> site.submit(snapshot(SNAPSHOT), "crawl.warc"), BAD_INPUT, "--confirm");
    assertThat(site.submit(snapshot(CONFIRMED_SNAPSHOT), "crawl.warc").skipped()).isOne();
  }

  @Test
  void aConfirmationDoesNotCarryOverToTheNextSnapshot() throws IOException {
    site.file("crawl.warc", response(url("1"), "", "one") + status(url("a"), 503));
    site.submit(snapshot(CONFIRMED_SNAPSHOT), "crawl.warc");
    site.publish();

    assertRefused(
        () -> site.submit(snapshot(SNAPSHOT), "crawl.warc"), BAD_INPUT, url("a"), "status 503");
  }

  static Stream<Named<String>> unchangedPages() {
    return Stream.of(
        named("a 304", status(url("a"), 304)),
        named("a revisit with a 304", record("revisit", url("a"), "HTTP/1.1 304 Same\r\n\r\n")),
        named("a revisit with headers", record("revisit", url("a"), HTML + "\r\n")),
        named("an empty revisit", record("revisit", url("a"), "")));
  }

  @ParameterizedTest
  @MethodSource("unchangedPages")
  void noSnapshotDeletesAPageThatIsUnchanged(String unchanged) throws IOException {
    site.file("before", page(url("a"), "kept") + page(url("1"), "") + page(url("2"), ""));
    site.submit("before");
    String archive = response(url("1"), "", "one") + unchanged + response(url("2"), "", "two");
    site.file("crawl.warc", archive);
    var bytes = new ByteArrayInputStream(archive.getBytes(ISO_8859_1));
    StagedBatch staged =
        site.ingest.stage("pages", "crawl.warc", StreamCompression.UNSTATED, bytes);
    List<StagedBatch> receipts = List.of(WIRE.read(WIRE.write(staged), StagedBatch.class));
    List<String> files = List.of(site.folder.resolve("crawl.warc").toString());

    for (Submission.Kind kind : List.of(SNAPSHOT, CONFIRMED_SNAPSHOT)) {
      assertRefused(() -> site.submit(snapshot(kind), "crawl.warc"), BAD_INPUT, url("a"));
      assertRefused(() -> site.ingest.accept(snapshot(kind), receipts), BAD_INPUT, "unchanged");
      assertRefused(
          () -> site.ingest.submit(JointBatch.of(snapshot(kind), files), Optional.of(site.runner)),
          BAD_INPUT,
          "unchanged");
    }
    Submission skipping = Submission.fresh().withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS);
    assertThat(site.submit(skipping, "crawl.warc").skipped()).isOne();
    assertThat(site.publish()).containsEntry(url("a"), "kept").containsEntry(url("1"), "one");
  }

  /** Common Crawl corrects the HTTP header of such a page, and other crawlers leave it. */
  @Test
  void aPageThatTheCrawlerCutAtItsLimitIsReadAsFarAsItGoes() throws IOException {
    String page = new Random(1).ints(5000).mapToObj(Integer::toString).toList().toString();
    String start = page.substring(0, 10_000);
    String gzip = "Content-Encoding: gzip\r\n";
    String compressed = gzipped(page).substring(0, 10_000);
    String archive =
        response(url("corrected") + CAPPED, "Content-Length: 10000\r\n", start)
            + response(url("left") + CAPPED, "Content-Length: 99999\r\n", start)
            + response(url("chunked") + CAPPED, CHUNKED, "fffff\r\n" + start)
            + response(url("packed") + CAPPED, gzip + CHUNKED, "fffff\r\n" + compressed);
    site.file("crawl.warc", archive.getBytes(ISO_8859_1));

    site.submit(snapshot(SNAPSHOT), "crawl.warc");

    assertThat(site.publish())
        .hasSize(4)
        .allSatisfy((url, html) -> assertThat(html).as(url).startsWith(start).isSubstringOf(page));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transfer-Encoding: binary",
        "Content-Encoding: UTF-8",
        "Content-Encoding: aws-chunked",
        "a line without a colon",
        "Spaced Name : value",
        "Content-Type: */*",
        "Content-Type: text/html charset=utf-8",
        "Content-Length: -1",
        "Content-Length: 0",
        "Content-Length: 50",
        "Content-Length: unknown"
      })
  void aSloppyHeaderCostsNoPartOfThePage(String header) throws IOException {
    site.file("crawl.warc", response(url("a"), header + "\r\n", TEXT));

    site.submit("crawl.warc");

    assertThat(site.publish()).isEqualTo(Map.of(url("a"), TEXT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "br", "deflate", "zstd"})
  void aBodyThatWasStoredDecodedIsRead(String coding) throws IOException {
    Map<String, String> pages =
        Map.of(
            url("a"), TEXT, url("b"), "\n\nNo tag comes first. " + TEXT, url("c"), "<p>tiny</p>");
    String headers = "Content-Length: 31\r\nContent-Encoding: " + coding + "\r\n";
    site.file(
        "crawl.warc",
        pages.keySet().stream().map(it -> response(it, headers, pages.get(it))).collect(joining()));

    assertThat(site.submit("crawl.warc").lost()).isEmpty();
    assertThat(site.publish()).isEqualTo(pages);
  }

  static Stream<String> sloppyResponses() {
    return Stream.concat(
        Stream.of("http/1.1 200 ok", "HTTP/2 200", "\r\nHTTP/1.0  200\tOK", "HTTP 200OK")
            .map(
                line ->
                    record(
                        "response",
                        url("a"),
                        HTML.replace("HTTP/1.1 200 OK", line) + "\r\n" + TEXT)),
        Stream.of(
            record("response", url("a"), "HTTP/1.1 200 OK\n\n" + TEXT),
            record("resource", url("a\r\nContent-Type: text/html"), TEXT)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("sloppyResponses")
  void aPageIsReadWhateverComesBeforeIt(String sloppy) throws IOException {
    site.file("crawl.warc", sloppy);

    site.submit("crawl.warc");

    assertThat(site.publish()).isEqualTo(Map.of(url("a"), TEXT));
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"", "\r\n", "\n\n", "\r\n\r\n\r\n"})
  void anyNumberOfLineEndsMayFollowARecord(String ends) throws IOException {
    site.file(
        "crawl.warc",
        Stream.of(
                response(url("1"), "", "one"),
                response(url("2"), "", "two"),
                record("metadata", url("2"), ""))
            .map(it -> it.substring(0, it.length() - 4) + ends)
            .collect(joining()));

    site.submit("crawl.warc");

    assertThat(site.publish()).isEqualTo(Map.of(url("1"), "one", url("2"), "two"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiveInZstdMayStartWithItsDictionary(boolean isPacked) throws IOException {
    byte[] dictionary = response(url("0"), "", TEXT).getBytes(ISO_8859_1);
    byte[] stored = isPacked ? Zstd.compress(dictionary) : dictionary;
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    archive.write(
        ByteBuffer.allocate(8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(0x184D2A5D)
            .putInt(stored.length)
            .array());
    archive.write(stored);
    for (String name : List.of("1", "2")) {
      archive.write(
          Zstd.compressUsingDict(
              response(url(name), "", TEXT).getBytes(ISO_8859_1), dictionary, 3));
    }
    for (int length : List.of(5, 20, archive.size() - 1)) {
      site.file("cut.warc.zst", Arrays.copyOf(archive.toByteArray(), length));
      assertRefused(() -> site.submit("cut.warc.zst"), BAD_INPUT, "cannot be read");
    }
    site.file("crawl.warc.zst", archive.toByteArray());

    site.submit("crawl.warc.zst");

    assertThat(site.publish()).isEqualTo(Map.of(url("1"), TEXT, url("2"), TEXT));
  }

  @Test
  void lostPagesAreCountedByReason() throws IOException {
    site.file(
        "1.warc",
        status(url("a"), 503)
            + record("request", url("b"), "GET /b")
            + response(url("b"), "Content-Length: 9\r\n", "cut"));
    site.file("2.warc", status(url("c"), 503) + response(url("d e"), "", "text"));

    assertThat(site.submit("1.warc", "2.warc").lost())
        .map(some -> some.reason() + ": " + some.records() + ", " + some.example().split(",", 2)[0])
        .containsExactly(
            "it is cut short: 1, " + url("b"),
            "status 503: 2, " + url("a"),
            "the job's checks refuse it: 1, " + url("d e"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CONFIRMED_SNAPSHOT", "CHANGES"})
  void whatIsNoLongerAPageIsDeleted(Submission.Kind kind) throws IOException {
    site.file(
        "before",
        Stream.of("moved", "private", "logo", "icon", "1")
            .map(it -> page(url(it), ""))
            .collect(joining()));
    site.submit("before");
    String image = "HTTP/1.1 200 OK\r\nContent-Type: image/png\r\n\r\n";
    site.file(
        "crawl.warc",
        record("request", url("1"), "GET /1 HTTP/1.1\r\n\r\n")
            + response(url("1"), "", "one")
            + status(url("moved"), 301)
            + status(url("private"), 403)
            + status(url("no key"), 301)
            + record("response", "dns:site.test", "site.test. 1 IN A 10.0.0.1")
            + record("response", url("logo\r\nWARC-Truncated: length"), image)
            + record("revisit", url("icon"), image));

    assertThat(site.submit(snapshot(kind), "crawl.warc").skipped()).isEqualTo(3);
    assertThat(site.publish()).containsOnlyKeys(url("1"));
    assertThat(site.submit(snapshot(SNAPSHOT), "crawl.warc").lost()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"response, Block, sha1", "metadata, Block, md5", "response, Payload, sha1"})
  void aCutRecordThatSwallowsTheNextIsRefused(String type, String of, String algorithm)
      throws Exception {
    String block = HTML + "\r\nWARC/1.0 is a format. " + "x".repeat(100_000);
    String digested = block.substring(of.equals("Block") ? 0 : HTML.length() + 2);
    byte[] digest = MessageDigest.getInstance(algorithm).digest(digested.getBytes(ISO_8859_1));
    String stated = "\r\nWARC-%s-Digest: %s".formatted(of, new WarcDigest(algorithm, digest).raw());
    String first = record(type, url("a") + stated, block);
    String second = response(url("b"), "", "text");
    site.file("cut.warc", first.substring(0, first.length() - second.length()) + second);
    site.file("whole.warc", first + second);
    site.file("wrong-digest.warc", record(type, url("a") + stated, HTML + "\r\ntext"));

    assertRefused(() -> site.submit("cut.warc"), BAD_INPUT, "record 1 of", "cut short");
    site.submit("whole.warc", "wrong-digest.warc");
  }

  static Stream<Named<String>> sloppyFraming() throws IOException {
    String gzip = "Content-Encoding: gzip\r\n";
    return Stream.of(
        named("two members", response(url("a"), gzip, gzipped("te") + gzipped("xt") + "\r\n")),
        named("line feeds", response(url("a"), CHUNKED, "2\nte\n2\nxt\n0\n\n")),
        named("a trailer", response(url("a"), CHUNKED, "4\r\ntext\r\n0\r\nX: \351\r\n\r\n")),
        named("an extension", response(url("a"), CHUNKED, "4 ; a = b\r\ntext\r\n0\r\n\r\n")),
        named("joined by the crawler", response(url("a"), CHUNKED, "text")),
        named("a length just too small", response(url("a"), "Content-Length: 2\r\n", "text")),
        named("line ends", response(url("a"), "Content-Length: 4\r\n", "text\r\n")));
  }

  @ParameterizedTest
  @MethodSource("sloppyFraming")
  void framingNeverReachesThePage(String response) throws IOException {
    site.file("crawl.warc", response.getBytes(ISO_8859_1));

    site.submit("crawl.warc");

    assertThat(site.publish()).isEqualTo(Map.of(url("a"), "text"));
  }

  @Test
  void revisitsOfAnotherUrlAreCountedAndOneOfA404Deletes() throws IOException {
    site.file("before", page(url("gone"), "") + page(url("copy"), "old") + page(url("same"), ""));
    site.submit("before");
    String refersTo = "\r\nWARC-Refers-To-Target-URI: ";
    site.file(
        "crawl.warc",
        record("revisit", url("same") + refersTo + "<" + url("same") + ">", HTML + "\r\n")
            + record("revisit", url("copy") + refersTo + url("same"), HTML + "\r\n")
            + record("revisit", url("gone") + refersTo + url("x"), "HTTP/1.1 404 No\r\n\r\n"));

    Submission changes = Submission.fresh();
    assertRefused(
        () -> site.submit(changes, "crawl.warc"), BAD_INPUT, url("copy"), "--skip-revisits");
    Submitted submitted =
        site.submit(changes.withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS), "crawl.warc");

    assertThat(site.submit(changes, "crawl.warc").duplicate()).isTrue();
    assertThat(submitted.skipped()).isEqualTo(2);
    assertThat(submitted.otherUrlRevisits()).isOne();
    assertThat(site.publish()).isEqualTo(Map.of(url("copy"), "old", url("same"), ""));
  }

  @Test
  void aRevisitOfAnEarlierCaptureThanTheLastIsRefused() throws IOException {
    String revisit = record("revisit", url("p") + digest("A"), HTML + "\r\n");
    String first = response(url("p") + digest("A"), "", "open");
    String second = response(url("p") + digest("B"), "", "closed");
    site.file("back.warc", first + second + revisit);
    site.file("gone.warc", first + status(url("p") + digest("C"), 404) + revisit);
    site.file("same.warc", first + status(url("p") + digest("C"), 503) + revisit);
    site.file("later.warc", second + revisit + second + second.replace("response", "revisit"));

    assertRefused(() -> site.submit("back.warc"), BAD_INPUT, url("p"), "--skip-revisits");
    assertRefused(() -> site.submit("gone.warc"), BAD_INPUT, url("p"));
    assertThat(site.submit("same.warc", "later.warc").otherUrlRevisits()).isZero();
  }

  private static String digest(String letter) {
    return "\r\nWARC-Payload-Digest: sha1:" + letter.repeat(32);
  }

  @Test
  void onlyAResponseThatSaysSoEmptiesAPage() throws IOException {
    String none = "Content-Length: 0\r\n";
    String head = "HEAD / HTTP/1.1\r\n\r\n";
    String get = "GET / HTTP/1.1\r\n\r\n";
    site.file(
        "before",
        Stream.of("1", "2", "3", "4", "5").map(n -> page(url(n), "kept")).collect(joining()));
    site.file(
        "crawl.warc",
        response(url("1"), "", "")
            + record("request", url("2"), head)
            + response(url("2"), none, "")
            + response(url("3"), none, "")
            + record("request", url("3"), head)
            + record("request", url("4"), get)
            + response(url("4"), none, "")
            + record("request", url("4"), head)
            + response(url("4"), none, "")
            + response(url("5"), none, ""));

    site.submit("before", "crawl.warc");

    assertThat(site.publish().values()).containsExactly("kept", "kept", "kept", "", "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheAnswerToAGetSaysWhatAPageIs(boolean isRequestFirst) throws IOException {
    StringBuilder archive = new StringBuilder();
    for (String method : List.of("POST", "GET", "OPTIONS", "POST", "HEAD")) {
      String request = record("request", url("p"), method + " /p HTTP/1.1\r\n\r\n");
      String answer =
          method.equals("POST") ? status(url("p"), 404) : response(url("p"), "", method);
      archive.append(isRequestFirst ? request + answer : answer + request);
    }
    site.file("crawl.warc", archive.toString());

    site.submit("crawl.warc");

    assertThat(site.publish()).isEqualTo(Map.of(url("p"), "GET"));
  }

  @Test
  void aRequestNeedNotBeNextToTheResponseThatItNames() throws IOException {
    String post = record("request", url("p") + "\r\nWARC-Concurrent-To: <urn:1>", "POST /p");
    String answer = response(url("p") + "\r\nWARC-Record-ID: <urn:1>", "", "thanks");
    String notes = record("metadata", url("p"), "fetchTimeMs: 5");
    String other = response(url("q"), "", "other");
    site.file("early.warc", post + other + answer);
    site.file("later.warc", answer + notes + notes + post + other + notes);
    site.file("last.warc", answer + other + post);

    assertThat(site.submit("early.warc", "later.warc").skipped()).isEqualTo(7);
    assertRefused(() -> site.submit("last.warc"), BAD_INPUT, "record 3 of", "POST");
    assertThat(site.publish()).containsOnlyKeys(url("q"));
  }

  @ParameterizedTest
  @CsvSource({"0-3/9, 1", "5-8/9, 1", "5-8/*, 1", "0-3/4, 0", "0-1/4, 0"})
  void aPartOfAPageIsSkippedWhateverItsStatus(String range, int skipped) throws IOException {
    site.file("crawl.warc", response(url("p"), "Content-Range: bytes " + range + "\r\n", "text"));

    assertThat(site.submit("crawl.warc").skipped()).isEqualTo(skipped);
  }

  @Test
  void neitherChunksNorCompressionMakeAPartPassForAPage() throws IOException {
    String page = "kestrel ".repeat(100);
    String gzip = "Content-Range: bytes 0-99/800\r\nContent-Encoding: gzip\r\n";
    String chunks = "%x\r\n%s\r\n0\r\n\r\n".formatted(790, page.substring(10));
    String archive =
        response(url("chunked"), "Content-Range: bytes 10-799/800\r\n" + CHUNKED, chunks)
            + response(url("compressed"), gzip, gzipped(page.substring(0, 100)))
            + response(url("whole"), "Content-Range: bytes 0-99/800\r\n", page);
    site.file("crawl.warc", archive.getBytes(ISO_8859_1));

    assertThat(site.submit("crawl.warc").skipped()).isEqualTo(2);
    assertThat(site.publish()).containsOnlyKeys(url("whole"));
  }

  @Test
  void aBodyWhoseFirstChunkIsGarbledIsSkipped() throws IOException {
    site.file("crawl.warc", response(url("p"), CHUNKED, "?\r\ntext\r\n0\r\n\r\n"));

    assertThat(site.submit("crawl.warc").skipped()).isOne();
  }

  @Test
  void aRecordThatIsCutInsideItsHeaderIsRefused() throws IOException {
    String date = "WARC/1.0\r\nWARC-Date: 2027-01-01T00:00:00Z";
    String whole = response(url("p"), "", "text").replace("WARC/1.0", date);
    site.file("cut.warc", date.substring(0, 25) + whole);
    site.file("whole.warc", whole + response(url("WARC/1.0"), "", "text"));

    assertRefused(() -> site.submit("cut.warc"), BAD_INPUT, "cut short");
    assertThat(site.submit("whole.warc").skipped()).isZero();
  }

  /** Release 0.2 marked its receipts, and earlier ones did not. */
  @ParameterizedTest
  @ValueSource(strings = {"", "!"})
  void aBatchOfAnEarlierReleaseIsADuplicateOrIsSaidToStand(String mark) throws IOException {
    site.file("then", page(url("1"), "one"));
    site.file("same.warc", response(url("1"), "", "one"));
    site.file("other.warc", response(url("1"), "", "read otherwise"));
    site.submit("then");
    Submission batch = Submission.fresh();
    String content = site.lastBatch().content().replaceFirst("!.*", mark);
    try (Upload upload = site.store.upload()) {
      upload.accept(new Batch(batch.id(), "pages", content, false, Instant.EPOCH, List.of()));
    }

    assertThat(site.submit(batch, "same.warc").duplicate()).isTrue();
    assertRefused(
        () -> site.submit(batch, "other.warc"), ErrorCode.ID_REUSED, "earlier release", "stands");
  }

  @Test
  void theResponseAfterInterimOnesIsRead() throws IOException {
    String interim = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hints\r\nLink: </a.css>\r\n\r\n";
    site.file(
        "crawl.warc",
        record("response", url("1"), interim + HTML + "\r\none")
            + record("response", url("2"), interim + HTML + "Content-Length: 3\r\n\r\ntwo"));

    site.submit("crawl.warc");

    assertThat(site.publish()).isEqualTo(Map.of(url("1"), "one", url("2"), "two"));
  }

  static Stream<Arguments> encodedBodies() throws IOException {
    // The reference encoder made this, with words of Brotli's dictionary.
    String brotli =
        latin(
            HexFormat.of()
                .parseHex(
                    "1b9100881c076e4cc7662b37e2350fda1b9d12236b1fb6b63cb001078e291738ad7887"
                        + "58c5a4114fd0d91208a01dc5150b17"));
    String zstd = latin(Zstd.compress(TEXT.getBytes(ISO_8859_1)));
    String gzip = gzipped(TEXT);
    return Stream.of(
        arguments("Content-Encoding: br\r\n", brotli),
        arguments("Content-Encoding: zstd\r\n", zstd),
        arguments("Content-Encoding: gzip, gzip\r\n", gzipped(gzip)),
        arguments("Content-Encoding: br\r\nContent-Encoding: GZIP\r\n", gzipped(brotli)),
        arguments(
            "Transfer-Encoding: gzip\r\n" + CHUNKED,
            "%x\r\n%s\r\n0\r\n\r\n".formatted(gzip.length(), gzip)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("encodedBodies")
  void anEncodedBodyIsReadWholeOrNotAtAll(String headers, String body) throws IOException {
    StringBuilder archive = new StringBuilder(response(url("whole"), headers, body));
    for (int length = 1; length < body.length(); length++) {
      archive.append(response(url("cut" + length), headers, body.substring(0, length)));
    }
    site.file("crawl.warc", archive.toString().getBytes(ISO_8859_1));

    site.submit("crawl.warc");

    assertThat(site.publish())
        .containsKey(url("whole"))
        .allSatisfy((url, html) -> assertThat(html).as(url).isEqualTo(TEXT));
  }

  @Test
  void noGarbledResponseHasTheArchiveRefused() throws IOException {
    Random random = new Random(1);
    StringBuilder archive = new StringBuilder();
    for (Arguments encoded : encodedBodies().toList()) {
      String whole = HTML + encoded.get()[0] + "\r\n" + encoded.get()[1];
      for (int i = 0; i < 1000; i++) {
        StringBuilder http = new StringBuilder(whole);
        http.setCharAt(random.nextInt(http.length()), (char) random.nextInt(256));
        http.setLength(i % 2 == 0 ? http.length() : random.nextInt(http.length()));
        archive.append(record("response", url("a"), http.toString()));
      }
    }
    site.file("crawl.warc", archive.toString().getBytes(ISO_8859_1));

    assertThat(site.submit("crawl.warc").skipped()).isPositive();
  }

  @Test
  void anArchiveCutAnywhereInARecordIsRefused() throws IOException {
    String first = response(url("1"), "", "one");
    String archive = first + record("request", url("2"), "GET") + response(url("2"), "", "two");
    int secondEnd = archive.lastIndexOf("WARC/1.0");
    for (int length = 0; length < archive.length() - 4; length++) {
      // Nothing tells a cut in the blank lines after a record from the end of the archive.
      if ((length < first.length() - 4 || length > first.length())
          && (length < secondEnd - 4 || length > secondEnd)) {
        site.file("a.warc", archive.substring(0, length));
        assertRefused(() -> site.submit("a.warc"), BAD_INPUT, "cannot be read");
      }
    }
    for (String damaged :
        List.of(first + "\0".repeat(99), first + "junk", first.replace("Content-Length", "X"))) {
      site.file("a.warc", damaged);
      assertRefused(() -> site.submit("a.warc"), BAD_INPUT, "cannot be read");
    }
  }

  @Test
  void anArchiveThatWasCompressedTwiceIsHeldToItsEndToo() throws IOException {
    String inner = gzipped(response(url("1"), "", "one"));
    site.file("whole.warc.gz", gzipped(inner).getBytes(ISO_8859_1));
    site.file("cut.warc.gz", gzipped(inner + inner.substring(0, 5)).getBytes(ISO_8859_1));

    assertRefused(() -> site.submit("cut.warc.gz"), BAD_INPUT, "cut short");
    site.submit("whole.warc.gz");
    assertThat(site.publish()).containsOnlyKeys(url("1"));
  }

  @Test
  void bodiesInDeflateAndZstdAreRead() throws IOException {
    byte[] text = "text".getBytes(ISO_8859_1);
    String zlib =
        new String(
            new DeflaterInputStream(new ByteArrayInputStream(text)).readAllBytes(), ISO_8859_1);
    String deflate = "Content-Encoding: deflate\r\n";
    String archive =
        response(url("zlib"), deflate, zlib)
            + response(url("raw"), deflate, zlib.substring(2, zlib.length() - 4))
            + response(
                url("zstd"),
                "Content-Encoding: zstd\r\n",
                new String(Zstd.compress(text), ISO_8859_1));
    site.file("crawl.warc", archive.getBytes(ISO_8859_1));

    site.submit("crawl.warc");

    assertThat(site.publish().values()).containsExactly("text", "text", "text");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void aLargePageWaitsForItsTurnBeforeItIsInMemoryAndIsNeverSkippedForThat(String coding)
      throws IOException {
    String html = "x".repeat(8 << 20);
    String body = coding.equals("gzip") ? gzipped(html) : html;
    String page = response(url("large"), "Content-Encoding: " + coding + "\r\n", body);
    String video = response(url("video"), "Content-Type: video/mp4\r\n", html);
    BufferPool buffers = new BufferPool(64 << 20, Duration.ZERO, HeapLimits.ofThisProcess());
    var late = new ByteArrayInputStream(page.getBytes(ISO_8859_1));

    try (Chunk giant = firstChunk(new ByteArrayInputStream(page.getBytes(ISO_8859_1)), buffers)) {
      assertThat(giant.length()).isGreaterThan(html.length());

      assertThatThrownBy(() -> firstChunk(late, buffers)).hasMessageStartingWith("Too many");
      assertThat(page.length() - late.available()).as("bytes read").isLessThan(3 << 20);
      firstChunk(new ByteArrayInputStream(video.getBytes(ISO_8859_1)), buffers).close();
    }
  }

  @ParameterizedTest
  @CsvSource({"3, x, true", "12, x, true", "8, é, true", "69, x, false"})
  void aClientIsNeverAwaitedWhileItsChunkHasAShareOrTheTurn(
      int pageMib, String letter, boolean fits) {
    String page = response(url("large"), "", letter.repeat(pageMib << 20));
    String video = response(url("video"), "Content-Type: video/mp4\r\n", "x".repeat(12 << 20));
    String image = response(url("image"), "Content-Type: image/png\r\n", "x".repeat(200_000));
    BufferPool buffers = new BufferPool(64 << 20, Duration.ZERO, HeapLimits.ofThisProcess());
    InputStream client =
        new ByteArrayInputStream((page + video + image.repeat(60)).getBytes(ISO_8859_1)) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            takeAndReturnTheTurn(buffers);
            return super.read(into, offset, length);
          }
        };

    List<Integer> lengths =
        new UploadAdmission(64 << 20, Duration.ZERO)
            .receive(
                client,
                UploadWait.ALONE,
                bytes ->
                    chunksOf(
                        new UploadSource(
                            "a.warc",
                            StreamCompression.UNSTATED,
                            bytes,
                            false,
                            Source.Decompressor::open),
                        buffers));

    assertThat(lengths.get(0) > 1 << 20).as("the page was taken").isEqualTo(fits);
  }

  /** Fails at once if another chunk has the turn, or any share of 64 MiB. */
  private static void takeAndReturnTheTurn(BufferPool buffers) {
    FieldChunker.Records large =
        new FieldChunker.Records() {
          @Override
          public List<NamedValue> next(Runnable outgrow) {
            outgrow.run();
            return null;
          }

          @Override
          public long bytesForNext() {
            return 0;
          }

          @Override
          public void close() {}
        };
    new FieldChunker(() -> large, any -> true, buffers, BufferPool.Borrower.FILE).next(63).close();
  }

  /** Reads it as the parser does, and returns the chunks' lengths. */
  private static List<Integer> chunksOf(Source archive, BufferPool buffers) {
    List<Integer> lengths = new ArrayList<>();
    try (var chunker =
        new SourceReader(archive)
            .chunks(
                InputSchema.of(Site.PAGES),
                Site.PAGES,
                skipped -> {},
                warning -> {},
                buffers,
                Reading.NEW)) {
      while (chunker.hasNext()) {
        chunker.prepare(archive::gather);
        try (Chunk chunk = chunker.next(16)) {
          lengths.add(chunk.length());
        }
      }
      chunker.checkEnd();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lengths;
  }

  private static Chunk firstChunk(InputStream archive, BufferPool buffers) {
    return new FieldChunker(
            () ->
                new WarcPages(
                    archive, "deleted", FetchFields.PAGES, onSkipped -> {}, buffers.limits()),
            any -> true,
            buffers,
            BufferPool.Borrower.FILE)
        .next(16);
  }

  @Test
  void aResponseNeedsNoContentLength() throws IOException {
    String gone = response(url("old"), "", "gone").replace("200 OK", "404 No");
    site.file("a", page(url("old"), ""));
    site.file("b.warc", gone + response(url("new"), "", "text"));

    assertThat(site.submit("a", "b.warc").skipped()).isZero();
    assertThat(site.publish()).isEqualTo(Map.of(url("new"), "text"));
  }

  @Test
  void anInputWithOtherFieldsRefusesTheArchive() throws IOException {
    record Note(String url, String text) {}
    try (Site notes =
        new Site(site.folder.resolve("notes"), Input.of("notes", Note.class, "url"), "url")) {
      notes.file("crawl.warc.gz", crawl());

      assertRefused(() -> notes.submit("crawl.warc.gz"), BAD_INPUT, "has no \"text\" field");
    }
  }

  private static Submission snapshot(Submission.Kind kind) {
    return Submission.fresh().withKind(kind);
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  private static String status(String url, int status) {
    return response(url, "Location: /elsewhere\r\n", "").replace("200 OK", status + " No");
  }

  private static String response(String url, String headers, String body) {
    return record("response", url, HTML + headers + "\r\n" + body);
  }

  private static String record(String type, String url, String block) {
    return """
        WARC/1.0\r
        WARC-Type: %s\r
        WARC-Target-URI: %s\r
        Content-Length: %s\r
        \r
        %s\r
        \r
        """
        .formatted(type, url, block.length(), block);
  }

  private static String gzipped(String body) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(compressed)) {
      out.write(body.getBytes(ISO_8859_1));
    }
    return compressed.toString(ISO_8859_1);
  }
}
