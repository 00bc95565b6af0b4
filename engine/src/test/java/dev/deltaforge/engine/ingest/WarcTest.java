package dev.deltaforge.engine.ingest;

import static dev.deltaforge.engine.ingest.Site.page;
import static dev.deltaforge.engine.ingest.Site.pages;
import static dev.deltaforge.store.error.ErrorCode.BAD_INPUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.ingest.stream.Packing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
}
