package dev.deltaforge.examples.webindex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;
import static org.assertj.core.api.Assertions.tuple;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.api.graph.RowImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the definition's corners by example, and holds the short cuts to it by fuzzing. */
class ExtractionTest {
  private static final int CASES =
      Integer.getInteger("fuzz.cases", Boolean.getBoolean("allSeeds") ? 20_000 : 5_000);

  @ParameterizedTest
  @CsvSource({
    "HTTP://u:p@x@WWW.A.com:80?Q#f, http://www.a.com/?Q, a.com",
    "https://a.b.co.uk:80/X, https://a.b.co.uk:80/X, b.co.uk",
    "http://x.github.io:080, http://x.github.io:080/, x.github.io",
    "https://[::1]:, https://[::1]/, [::1]",
    "http://10.0.0.1/a@b, http://10.0.0.1/a@b, 10.0.0.1",
    "http://co.uk#a/b, http://co.uk/, co.uk",
    "http://a.com:٨٠, http://a.com:٨٠/, a.com:٨٠"
  })
  void urlHasNormalFormAndDomain(String url, String normalForm, String domain) {
    assertThat(Url.parse(url).map(Url::normalForm)).contains(normalForm);
    assertThat(Domains.of(url)).isEqualTo(domain);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "ftp://a.com", "httpſ://a.com", " http://a.com", "http://", "http://u@:80/"})
  void urlHasNoNormalForm(String url) {
    assertThat(Url.parse(url)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sms:", "a-b.1:", "1a:", ":", "url:", "jar:", "httpx:", "http:", "a/b:"})
  void aLinkWithAnySchemeLeadsWhereJsoupSays(String start) {
    String html = "<a href=%sx>x</a><a href=%<shttp://b.com/>b</a>".formatted(start);

    assertThat(Page.parse("http://a.com/", Utf8.of(html)))
        .isEqualTo(ByTheBook.page("http://a.com/", html));
  }

  @Test
  void aParsedPageHasAnImageSoThatNoiseSkipsTheLaterMaps() {
    var page = Page.Parsed.of("http://a.com/", Utf8.of("<p>text <a href=b>link</a>"));

    assertThat(new RowImage().of(page, 4096)).isPresent();
  }

  @Test
  void termsAreMeasuredInCodePointsBeforeLowerCasing() {
    String longest = "İ".repeat(40);

    assertThat(Terms.of("a 𐐀 𐐀𐐀 R2-D2 r2 ΟΔΟΣ " + longest + " x" + longest))
        .containsExactly("𐐨𐐨", "r2", "d2", "οδος", "i\u0307".repeat(40));
  }

  @Test
  void targetsThatDifferInLoneSurrogatesAreOne() {
    String html =
        "<a href='/&#xD800;'>&#xDC00;</a> <a href='/&#xD801;'>2</a> <a href='/me&#xD802;'>3</a>";

    assertThat(Page.parse("http://a.com/me\udfff", Utf8.of(html)).links())
        .extracting(Link::source, Link::target, Link::anchor, Link::weight)
        .containsExactly(
            tuple("http://a.com/me\uFFFD", "http://a.com/\uFFFD", "\uFFFD", 1_000_000L));
  }

  @Test
  void linkThatBreaksJsoupIsSkipped() {
    String html = "<a href=' jar:#x'>odd</a> <a href='/b'>fine</a>";
    Element odd = Jsoup.parse(html, "http://a.com/").expectFirst("a");

    assertThatRuntimeException().isThrownBy(() -> odd.absUrl("href"));
    assertThat(Page.parse("http://a.com/", Utf8.of(html)))
        .isEqualTo(ByTheBook.page("http://a.com/", html));
    assertThat(Page.parse("http://a.com/", Utf8.of(html)).links())
        .extracting(Link::target)
        .containsExactly("http://a.com/b");
  }

  @ParameterizedTest
  @CsvSource({"<base href=\" jar:#x\">, 1", "<div><p><b>Item</p>, 600"})
  void pageThatBreaksJsoupIsEmpty(String markup, int times) {
    String html = "some words <a href='http://b.com/'>link</a>" + markup.repeat(times);

    assertThatRuntimeException().isThrownBy(() -> Jsoup.parse(html, "http://a.com/"));
    assertThat(Page.parse("http://a.com/", Utf8.of(html)))
        .isEqualTo(new Page("a.com", List.of(), List.of()))
        .isEqualTo(ByTheBook.page("http://a.com/", html));
  }

  /** Our parser must leave a page to jsoup before jsoup's limit on depth can make it throw. */
  @Test
  void templatesThatForgetEndTagsReadAsDefined() {
    String[] tags =
        "div p b a i li ul table tr td span svg form select template nobr button h1 dd".split(" ");
    Random random = new Random(4);
    for (int i = 0; i < CASES / 40; i++) {
      StringBuilder item = new StringBuilder();
      for (int left = 2 + random.nextInt(5); left > 0; left--) {
        String form = random.nextInt(3) == 0 ? "</%s>" : "<%s href=/x>item";
        item.append(form.formatted(tags[random.nextInt(tags.length)]));
      }
      int times = 100 + random.nextInt(500);
      String html = item.toString().repeat(times);
      assertThat(Page.parse("http://a.com/", Utf8.of(html)))
          .as("%d times %s", times, item)
          .isEqualTo(ByTheBook.page("http://a.com/", html));
    }
  }

  @Test
  void hugeVocabularyLosesNoTerm() {
    String text =
        IntStream.range(10, 50_000).mapToObj(n -> n + " " + n / 2).collect(Collectors.joining(" "));

    assertThat(Terms.of(text)).isEqualTo(ByTheBook.terms(text));
  }

  /** These lie next to the ranges of ASCII, or are ASCII only in lower case. */
  @Test
  void termsOfAnyLengthAndPlaceReadAsDefined() {
    int[] characters = "/09:@AZ[`az{ \0é\u212AİΣ—𐐀kKabcdefg".codePoints().toArray();
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      IntStream picks =
          random.ints(random.nextInt(150), random.nextInt(characters.length), characters.length);
      int[] picked = picks.map(at -> characters[at]).toArray();
      String text = new String(picked, 0, picked.length);

      assertThat(Terms.of(text)).as(text).isEqualTo(ByTheBook.terms(text));
    }
  }

  @Test
  void fuzzedUrlsReadAsDefined() {
    Fuzz fuzz = new Fuzz(1);
    for (int i = 0; i < 5 * CASES; i++) {
      String url = fuzz.href();
      assertThat(Url.parse(url).map(Url::normalForm)).as(url).isEqualTo(ByTheBook.normalForm(url));
      assertThat(Domains.of(url)).as(url).isEqualTo(ByTheBook.domain(url));
    }
  }

  @Test
  void plainLinksResolveAsInJsoup() {
    Fuzz fuzz = new Fuzz(2);
    int plain = 0;
    for (int i = 0; i < 20 * CASES; i++) {
      String base = fuzz.absoluteUrl();
      Element link = new Element("a").attr("href", fuzz.href());
      link.setBaseUri(base);
      Optional<String> target = new Targets(base).plainTargetOf(link.attr("href"));
      if (target.isPresent()) {
        plain++;
        assertThat(target)
            .as("'%s' on '%s'", link.attr("href"), base)
            .isEqualTo(ByTheBook.normalForm(link.absUrl("href")));
      }
    }
    assertThat(plain).as("links that took the short cut").isGreaterThan(CASES);
  }

  @Test
  void fuzzedPagesReadAsDefined() {
    Fuzz fuzz = new Fuzz(3);
    for (int i = 0; i < CASES; i++) {
      String url = fuzz.absoluteUrl();
      String html = fuzz.html();
      if (ByTheBook.normalForm(url).isPresent()) {
        assertThat(Page.parse(url, Utf8.of(html)))
            .as("%s at %s", html, url)
            .isEqualTo(ByTheBook.page(url, html));
      }
    }
  }

  /** For example {@code -Dreal.html=/usr/share/doc}, with some documentation packages installed. */
  @Test
  @EnabledIfSystemProperty(named = "real.html", matches = ".+")
  void realPagesReadAsDefined() throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(Path.of(System.getProperty("real.html")))) {
      files =
          all.filter(Files::isRegularFile)
              .filter(file -> file.toString().endsWith(".html"))
              .toList();
    }
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      String url = "https://docs.example.org" + file.toUri().getRawPath();
      String html = new String(Files.readAllBytes(file), UTF_8);
      assertThat(Page.parse(url, Utf8.of(html))).as(url).isEqualTo(ByTheBook.page(url, html));
    }
  }
}
