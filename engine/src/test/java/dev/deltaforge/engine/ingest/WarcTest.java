package dev.deltaforge.engine.ingest;

import static dev.deltaforge.engine.ingest.Site.page;
import static dev.deltaforge.engine.ingest.Site.pages;
import static dev.deltaforge.store.error.ErrorCode.BAD_INPUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.ingest.stream.Packing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WarcTest extends SiteTest {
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
                url("latin"), "café €",
                url("meta"), "<meta charset=shift_jis>日本語",
                url("bom"), "żółw",
                url("chunked-gzip"), "packed ünd cut",
                url("500"), "stays"));
    assertThat(submitted.skipped()).isEqualTo(23 - 5 - 2);
  }

  @Test
  void cutArchiveIsRefused() throws IOException {
    byte[] plain = Packing.GZIP.unpack(new ByteArrayInputStream(crawl())).readAllBytes();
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
        named("not gzip", response(url("a"), gzip, "plain")),
        named("cut gzip", response(url("a"), gzip, gzipped("text").substring(0, 13))),
        named("cut deflate", response(url("a"), "Content-Encoding: deflate\r\n", "abc")),
        named("cut zstd", response(url("a"), "Content-Encoding: zstd\r\n", "abc")),
        named(
            "empty members",
            response(
                url("a"),
                gzip,
                gzipped("").repeat(100_000) + "\37\213\10" + gzipped("text").substring(3, 13))),
        named("Brotli", response(url("a"), "Content-Encoding: br\r\n", "plain")),
        named("bad chunks", response(url("a"), "Transfer-Encoding: chunked\r\n", "9\r\nab")),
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

  private static String response(String url, String headers, String body) {
    String http =
        "HTTP/1.1 200 OK\r\nContent-Type: text/html; charset=iso-8859-1\r\n%s\r\n%s"
            .formatted(headers, body);
    return """
        WARC/1.0\r
        WARC-Type: response\r
        WARC-Target-URI: %s\r
        Content-Length: %s\r
        \r
        %s\r
        \r
        """
        .formatted(url, http.length(), http);
  }

  private static String gzipped(String body) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(body.getBytes(ISO_8859_1));
    }
    return packed.toString(ISO_8859_1);
  }
}
