package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives of browsers and of home-made crawlers. */
class MisreadWarcTest extends SiteTest {
  private static final String URL = "http://shop.test/items";
  private static final String MARCH = "2020-03-01T10:00:00Z";
  private static final String APRIL = "2020-04-01T10:00:00Z";
  private static final String PAGE = response(MARCH, 200, "text/html", "page");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Accept: application/json                  | 200 | application/json | page
          Accept: application/json                  | 406 | text/html        | page
          Accept: application/json, text/html;q=0   | 200 | application/json | page
          Accept: application/json, text/plain, */* | 200 | application/json | page
          Sec-Fetch-Dest: empty                     | 200 | text/x-component | page
          X-Requested-With: XMLHttpRequest          | 200 | text/html        | page
          Sec-Fetch-Dest: image                     | 200 | image/webp       | page
          Sec-Fetch-Dest: video                     | 404 | text/html        | page
          Sec-Fetch-Dest: document                  | 200 | image/webp       |
          HX-Request: true                          | 200 | text/html        | page
          Accept: application/json                  | 200 | text/html        | other
          Sec-Fetch-Dest: empty                     | 200 | text/html        | other
          X-Requested-With: com.android.browser     | 200 | text/html        | other
          Accept: application/json, text/plain, */* | 404 | application/json |
          Accept: application/json, text/plain, */* | 200 | application/pdf  |
          Sec-Fetch-Dest: empty                     | 404 | text/html        |
          Accept: */*                               | 200 | application/json |
          Accept: Text/HTML, application/json;q=0.9 | 200 | application/json |
          Accept:                                   | 404 | text/html        |
          """)
  void anAnswerCountsAsFarAsItsRequestAskedForThePage(
      String header, int status, String type, String html) throws IOException {
    String request = record("request", MARCH, "GET /items HTTP/1.1\r\n" + header + "\r\n\r\n");
    String answer = response(MARCH, status, type, "other");
    String plain = record("request", MARCH, "GET /items HTTP/1.1\r\n\r\n");
    for (String archive :
        new String[] {plain + PAGE + request + answer, PAGE + plain + answer + request}) {
      site.file("a.warc", archive);
      site.submit("a.warc");
      assertThat(site.publish().get(URL)).isEqualTo(html);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2020-01-05T10:00:00.123456",
        "2020-01-05 10:00:00+00:00",
        "2020-01-05T10:00:00+0100",
        "2020-01-05",
        "2020-01",
        "20200105100000",
        "Sun, 5 Jan 2020 10:00:00 GMT"
      })
  void anOlderFetchLosesHoweverItsDateIsWritten(String date) throws IOException {
    site.file("a.warc", PAGE + response(date, 200, "text/html", "January"));

    assertThat(site.submit("a.warc").skipped()).isZero();
    assertThat(site.publish()).containsEntry(URL, "page");
  }

  @Test
  void aFetchWhoseDateCannotBeReadIsReportedAndLeavesThePage() throws IOException {
    site.file("a.warc", PAGE + response("05/01/2020", 404, "text/html", ""));

    assertThat(site.submit("a.warc").skipped()).isOne();
    assertThat(site.publish()).containsEntry(URL, "page");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          403 | cf-mitigated: challenge           | page
          405 | x-amzn-waf-action: captcha        | page
          403 | Retry-After: 60                   | page
          403 | X-RateLimit-Remaining: 0          | page
          302 | Location: http://SHOP.test/items  | page
          307 | Location: items#top               | page
          301 | Location: //shop.test/items       | page
          301 | Location: //shop.test:80/./items  | page
          307 | Set-Cookie: passed=1              | page
          403 | X-Sucuri-Block: BNP005            | page
          403 | X-RateLimit-Remaining: 10         |
          404 | X-RateLimit-Remaining: 0          |
          403 | Server: cloudflare                |
          301 | Location: https://shop.test/items |
          301 | Location: /items/                 |
          302 | Location: ?page=1                 |
          302 | Location: http://[                |
          """)
  void onlyTheSitesDefiniteAnswerRemovesAPage(int status, String header, String html)
      throws IOException {
    String answer = "HTTP/1.1 %d X\r\n%s\r\n\r\n".formatted(status, header);
    site.file("a.warc", PAGE + record("response", MARCH, answer));

    assertThat(site.submit("a.warc").skipped()).isEqualTo(html == null ? 0 : 1);
    assertThat(site.publish().get(URL)).isEqualTo(html);
  }

  @ParameterizedTest
  @CsvSource({
    "http://shop.test/caf%C3%A9, /café, true",
    "http://shop.test/café, caf%c3%a9, true",
    "http://shop.test/a%20b?c=%7C, ?c=|, true",
    "http://xn--bcher-kva.test/, http://BÜCHER.test, true",
    "http://xn--strae-oqa.test/, http://Straße.test, true",
    "http://xn--nxasmm1c.test/, http://βόλος.test, true",
    "http://xn--strae-oqa.test/, http://straßen.test, false",
    "http://shop.test/caf%C3%A9, /cafe, false",
    "http://shop.test/a%2Fb, /a/b, false",
    "http://shop.test/it's, /it%27s, false",
    "http://shop.test/?a[]=1, ?a%5b%5d=1, false",
    "http://shop.test/?it%27s, ?it's, true",
    "http://shop.test/a//b, /a/b, false",
    "http://shop.test/a, /A, false"
  })
  void aRedirectToItselfIsKnownInAnySpelling(String url, String location, boolean isKept)
      throws IOException {
    String answer = "HTTP/1.1 302 X\r\nLocation: %s\r\n\r\n".formatted(location);
    site.file("a.warc", (PAGE + record("response", APRIL, answer)).replace(URL, url));

    assertThat(site.submit("a.warc").skipped()).isEqualTo(isKept ? 1 : 0);
    assertThat(site.publish().containsKey(url)).isEqualTo(isKept);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | X-Iinfo | <meta name=robots content=NOINDEX><script src="/_Incapsula_Resource?S">   | true
          403 | X-Iinfo | <meta name=robots content=noindex><iframe src="/_Incapsula_Resource?S">   | true
          200 | Server  | <title>Wait</title><script id="anubis_challenge" type="application/json"> | true
          200 | X-Iinfo | <title>A</title><p>noindex<script src="/_Incapsula_Resource?S">           | false
          200 | X-Iinfo | <p>Opening hours<script src="/_Incapsula_Resource?S">                     | false
          200 | Server  | <code>&lt;script id="anubis_challenge"&gt;</code>                         | false
          403 | X-Iinfo | <p>Members only                                                           | false
          """)
  void aKnownChallengeLeavesThePage(int status, String header, String html, boolean isChallenge)
      throws IOException {
    site.file("a.warc", PAGE + response(APRIL, status, "text/html\r\n" + header + ": 1", html));

    assertThat(site.submit("a.warc").skipped()).isEqualTo(isChallenge ? 1 : 0);
    assertThat(site.publish().get(URL))
        .isEqualTo(isChallenge ? "page" : status == 200 ? html : null);
  }

  @ParameterizedTest
  @CsvSource({"'', Ĺ™", "<meta charset=utf-8>, ř"})
  void theCrawlersNoteOfAnEncodingCountsUnlessThePageNamesOne(String start, String text)
      throws IOException {
    String note = "WARC-Identified-Payload-Type: text/html; charset=windows-1250\r\n";
    site.file(
        "a.warc",
        response(MARCH, 200, "text/html", start + "ř").replace("WARC-Date", note + "WARC-Date"));
    site.submit("a.warc");

    assertThat(site.publish()).containsEntry(URL, start + text);
  }

  @ParameterizedTest
  @CsvSource({"CONFIRMED_SNAPSHOT, false", "RESET, true", "CONFIRMED_RESET, true"})
  void onlyAResetForgetsDeletes(Kind kind, boolean returns) throws IOException {
    String other = PAGE.replace(URL, URL + "/2");
    site.file("a.warc", other + response(APRIL, 404, "text/html", ""));
    site.submit("a.warc");
    site.file("a.warc", other);
    site.submit(Submission.fresh().withKind(kind), "a.warc");
    site.file("a.warc", PAGE);
    site.submit("a.warc");

    assertThat(site.publish().containsKey(URL)).isEqualTo(returns);
  }

  @Test
  void aConsentCoversOnlyWhatItsRefusalNamed() throws IOException {
    site.file("a.warc", response(APRIL, 200, "text/html", "newer"));
    site.submit("a.warc");
    site.file("a.warc", PAGE.replace(URL, URL + "/2") + response(MARCH, 503, "text/html", ""));

    assertThatThrownBy(() -> site.submit(Submission.fresh().withKind(Kind.RESET), "a.warc"))
        .hasMessageContainingAll("status 503", "If that is what you want", "--confirm");
    assertThatThrownBy(
            () -> site.submit(Submission.fresh().withKind(Kind.CONFIRMED_SNAPSHOT), "a.warc"))
        .hasMessageContaining("--reset-order");
  }

  @Test
  void aDetourThatEndsAtThePageIsNoFailedFetch() throws IOException {
    String cookie = record("response", MARCH, "HTTP/1.1 302 X\r\nLocation: " + URL + "\r\n\r\n");
    Submission snapshot = Submission.fresh().withKind(Kind.SNAPSHOT);
    site.file("a.warc", cookie + PAGE.replace(URL, URL + "/2") + PAGE);
    assertThat(site.submit(snapshot, "a.warc").lost()).isEmpty();

    site.file("a.warc", cookie + PAGE.replace(URL, URL + "/2"));
    assertThatThrownBy(() -> site.submit(Submission.fresh().withKind(Kind.SNAPSHOT), "a.warc"))
        .hasMessageContaining("it redirects to itself");
  }

  private static String response(String date, int status, String type, String body) {
    return record(
        "response",
        date,
        "HTTP/1.1 %d X\r\nContent-Type: %s\r\n\r\n%s".formatted(status, type, body));
  }

  private static String record(String type, String date, String block) {
    return "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nWARC-Date: %s\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"
        .formatted(type, URL, date, block.getBytes(UTF_8).length, block);
  }
}
