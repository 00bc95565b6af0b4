package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WholeFetchesTest {
  private static final String URL = "http://a.test/";
  private static final String PAGE = "200 OK\r\nContent-Type: text/html\r\nETag: \"1\"";
  private static final String NOINDEX = "\r\nX-Robots-Tag: noindex";
  private static final String DIGEST = "WARC-Payload-Digest: md5:other-algorithm\r\n";

  public record Headers(Optional<String> location, @Named("X-Robots-Tag") List<String> robots) {}

  public record Fetch(
      String url,
      int status,
      @Named("media_type") String type,
      Headers headers,
      Optional<Utf8> html) {}

  @SuppressWarnings("ArrayRecordComponent")
  public record Download(String url, int status, byte[] body) {}

  public record AlwaysPage(String url, int status, String html) {}

  public record MaybeStatus(String url, String html, Optional<Integer> status) {}

  record Counted(Optional<Integer> age) {}

  record BadHeader(String url, int status, Counted headers) {}

  @TempDir Path folder;
  private Site site;
  private int seconds;

  @AfterEach
  void close() {
    if (site != null) {
      site.close();
    }
  }

  @Test
  void eachDefiniteAnswerIsARecord() throws IOException {
    open(Input.fetches("crawl", Fetch.class));
    String utf8 = new String("/é".getBytes(UTF_8), ISO_8859_1);

    send(
        response("moved", "301 Moved\r\nLOCATION: " + utf8, "")
            + response("page", PAGE + NOINDEX + "\r\nx-robots-tag: bot: \"a\"", "café")
            + response("pdf", "200 OK\r\nContent-Type: Application/PDF; v=1", "%PDF")
            + response("gone", "404 No\r\nContent-Type: text/html", "<p>sorry")
            + response("down", "503 Later", ""));

    assertThat(
            site.records()
                .valueStream()
                .map(it -> it.toString().replace("\"", "'"))
                .sorted()
                .collect(joining(",", "[", "]")))
        .isEqualTo(
            """
            [{'url':'http://a.test/gone','status':404,'media_type':'text/html',\
            'headers':{'location':null,'X-Robots-Tag':[]},'html':null},\
            {'url':'http://a.test/moved','status':301,'media_type':'',\
            'headers':{'location':'/é','X-Robots-Tag':[]},'html':null},\
            {'url':'http://a.test/page','status':200,'media_type':'text/html',\
            'headers':{'location':null,'X-Robots-Tag':['noindex','bot: \\'a\\'']},'html':'café'},\
            {'url':'http://a.test/pdf','status':200,'media_type':'application/pdf',\
            'headers':{'location':null,'X-Robots-Tag':[]},'html':null}]""");
  }

  @Test
  void failedFetchesAndUndeclaredPartsChangeNothing() throws IOException {
    open(Input.fetches("crawl", Fetch.class));
    send(response("a", "302 Found\r\nLocation: /b\r\nDate: 1", "one") + response("b", PAGE, "b"));
    JsonNode before = site.records();

    send(
        response("a", "302 Found\r\nLocation: /b\r\nDate: 2", "two")
            + response("a", "500 Oops", "")
            + response("b", "429 Slow", "")
            + response("b", "403 No\r\nCF-Mitigated: challenge", "")
            + response("b", "206 Part\r\nContent-Type: image/png", "x")
            + response("b", "302 Again\r\nLocation: /b", ""));

    assertThat(site.records()).hasSize(2).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({
    "GET, Accept: application/json, 200, true",
    "GET, Accept: application/json, 404, true",
    "GET, Sec-Fetch-Dest: image, 200, true",
    "GET, Sec-Fetch-Dest: image, 403, false",
    "GET, Sec-Fetch-Dest: empty, 200, false",
    "HEAD, Accept: */*, 404, false",
    "POST, Accept: */*, 200, false"
  })
  void eachAnswerIsARecordOrIsListed(String method, String header, int status, boolean isRecord)
      throws IOException {
    open(Input.fetches("crawl", Fetch.class));

    Submitted sent =
        send(
            block("request", "a", "", "%s /a HTTP/1.1\r\n%s\r\n\r\n".formatted(method, header))
                + response("a", status + " X\r\nContent-Type: application/json", "{}"));

    assertThat(site.records()).hasSize(isRecord ? 1 : 0);
    assertThat(sent.lost()).hasSize(isRecord ? 0 : 1);
  }

  @Test
  void aResourceOfAnyTypeIsARecord() throws IOException {
    open(Input.fetches("crawl", Download.class));

    send(block("resource", "a", "Content-Type: application/pdf\r\n", "%PDF"));

    assertThat(site.records().at("/0/body").binaryValue()).asString().isEqualTo("%PDF");
  }

  @Test
  void aRepeatedLocationCountsOnceAndTwoDifferentOnesAreListed() throws IOException {
    open(Input.fetches("crawl", Fetch.class));

    Submitted sent =
        send(
            response("a", "301 Moved\r\nLocation: /c\r\nLocation: /c", "")
                + response("b", "301 Moved\r\nLocation: /c\r\nLocation: /d", ""));

    assertThat(site.records().findValuesAsText("location")).containsExactly("/c");
    assertThat(sent.skipped()).isOne();
  }

  @Test
  void aBodyIsDecompressedWhateverItsTypeAndSize() throws IOException {
    open(Input.fetches("crawl", Download.class));
    String large = "\0x".repeat(2 << 20);
    String packed = new String(Site.gzip("packed"), ISO_8859_1);

    send(
        response("a", "200 OK\r\nContent-Type: text/css\r\nContent-Encoding: gzip", packed)
            + response("b", "200 OK\r\nContent-Type: video/mp4", large)
            + response("c", PAGE, "é")
            + response("d", "301 Moved\r\nLocation: /a", "")
            + response("e", "200 OK\r\nContent-Type: text/css\r\nContent-Length: 99", "cut"));

    Map<String, String> bodies = new TreeMap<>();
    for (JsonNode row : site.records()) {
      bodies.put(row.get("url").asText(), new String(row.get("body").binaryValue(), ISO_8859_1));
    }
    assertThat(bodies)
        .isEqualTo(Map.of(URL + "a", "packed", URL + "b", large, URL + "c", "é", URL + "d", ""));
  }

  @Test
  void aRevisitWhoseDeclaredHeadersDifferIsToBeFetchedAgain() throws IOException {
    open(Input.fetches("crawl", Fetch.class));
    send(
        record("response", "open", DIGEST, PAGE, "a")
            + record("response", "shut", DIGEST, PAGE + NOINDEX, "a"));
    String notModified = "304 Same\r\nETag: \"1\"";

    assertThat(refetchAfter(record("revisit", "open", DIGEST, PAGE + "\r\nAge: 1", ""))).isEmpty();
    assertThat(refetchAfter(record("revisit", "shut", DIGEST, PAGE + NOINDEX, ""))).isEmpty();
    assertThat(refetchAfter(response("shut", notModified, ""))).isEmpty();
    assertThat(refetchAfter(response("shut", notModified + NOINDEX, ""))).isEmpty();

    assertThat(refetchAfter(record("revisit", "open", DIGEST, PAGE + NOINDEX, ""))).hasSize(1);
    assertThat(refetchAfter(record("revisit", "shut", DIGEST, PAGE, ""))).hasSize(1);
    assertThat(refetchAfter(response("open", notModified + NOINDEX, ""))).hasSize(1);
  }

  @Test
  void aRevisitOfARedirectGivesItsNewTarget() throws IOException {
    open(Input.fetches("crawl", Fetch.class));
    send(record("response", "a", DIGEST, "301 Moved\r\nLocation: /b", "moved"));

    send(record("revisit", "a", DIGEST, "301 Moved\r\nLocation: /c", ""));

    assertThat(site.records().at("/0/headers/location").asText()).isEqualTo("/c");
  }

  @Test
  void aRevisitOfABodyMustHaveItsStatus() throws IOException {
    open(Input.fetches("crawl", Download.class));
    String css = "\r\nContent-Type: text/css";
    send(record("response", "a", DIGEST, "200 OK" + css, "p {}"));

    assertThat(refetchAfter(record("revisit", "a", DIGEST, "200 OK" + css, ""))).isEmpty();
    assertThat(refetchAfter(record("revisit", "a", DIGEST, "404 No" + css, ""))).hasSize(1);
    assertThat(site.records().at("/0/body").binaryValue()).asString().isEqualTo("p {}");
  }

  @Test
  void aCrawlByWgetKeepsItsErrors() throws IOException {
    open(Input.fetches("crawl", Fetch.class));
    try (InputStream in = getClass().getResourceAsStream("wget.warc.gz")) {
      site.file("crawl.warc.gz", in.readAllBytes());
    }

    site.submit("crawl.warc.gz");

    assertThat(site.records().findValuesAsText("status"))
        .contains("200", "404", "410")
        .doesNotContain("500");
  }

  @Test
  void aRecordThatCouldNotTakeEveryFetchIsRefused() {
    assertThatThrownBy(() -> Input.fetches("crawl", Site.Page.class))
        .hasMessageContaining("'int status'");
    assertThatThrownBy(() -> Input.fetches("crawl", BadHeader.class))
        .hasMessageContaining("the header 'age'");
    open(Input.of("crawl", AlwaysPage.class, "url"));
    assertThatThrownBy(() -> send(response("a", PAGE, "a")))
        .hasMessageContaining("'html' as an Optional");
  }

  @Test
  void anOptionalStatusGetsOnlyPagesAndAWarning() throws IOException {
    open(Input.of("crawl", MaybeStatus.class, "url"));

    Submitted submitted =
        send(response("a", PAGE, "a") + response("b", "301 Moved\r\nLocation: /a", ""));

    assertThat(submitted.warnings().toString()).contains("Input.fetches");
    assertThat(site.records()).hasSize(1);
  }

  private void open(Input<?> input) {
    site = new Site(folder, input, "url");
  }

  private List<String> refetchAfter(String archive) throws IOException {
    return send(archive).refetch().urls();
  }

  private Submitted send(String archive) throws IOException {
    site.file("a.warc", archive.getBytes(ISO_8859_1));
    return site.submit(
        Submission.fresh().withKind(Submission.Kind.CHANGES_SKIPPING_REVISITS), "a.warc");
  }

  private String response(String path, String head, String body) {
    return record("response", path, "", head, body);
  }

  private String record(String type, String path, String notes, String head, String body) {
    return block(type, path, notes, "HTTP/1.1 " + head + "\r\n\r\n" + body);
  }

  private String block(String type, String path, String notes, String block) {
    return "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nWARC-Date: %s\r\n%sContent-Length: %d\r\n\r\n%s\r\n\r\n"
        .formatted(
            type,
            URL + path,
            Instant.ofEpochSecond(1_700_000_000 + seconds++),
            notes,
            block.length(),
            block);
  }
}
