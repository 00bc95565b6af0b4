package dev.deltaforge.examples.linkgraph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.Drivers;
import dev.deltaforge.examples.linkgraph.Chains.Alias;
import dev.deltaforge.examples.linkgraph.Chains.Link;
import dev.deltaforge.examples.linkgraph.LinkGraph.Entry;
import dev.deltaforge.examples.webindex.Document;
import dev.deltaforge.examples.webindex.ParsedFetches.Fetch;
import dev.deltaforge.examples.webindex.ParsedFetches.Headers;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkGraphTest {
  private static final String HOME = "http://a.test/";

  @TempDir Path folder;

  @Test
  void ofTwoLinksThatEndAtOnePageTheFirstCounts() {
    try (JobDriver job =
        indexed(
            page(HOME, "<a href=/docs>manual</a><a href=/docs/>docs</a>"),
            answer(HOME + "docs", 301, "/docs/"),
            page(HOME + "docs/", ""))) {
      assertThat(job.rows("links", Link.class))
          .containsExactly(new Link(HOME + "docs/", HOME, "manual"));
    }
  }

  @Test
  void linksAndRedirectsMeetTheAddressThatWasRequested() {
    String menu = "http://xn--bcher-kva.test/men%C3%BC";
    try (JobDriver job =
        indexed(
            page(HOME, "<a href=/old>old</a>"),
            page(HOME + "b", "<a href='http://bücher.test/men%c3%bc'>direct</a>"),
            answer(HOME + "old", 301, "http://bücher.test/menü"),
            page(menu, "<link rel=canonical href=/menü>"))) {
      assertThat(job.rows("aliases", Alias.class))
          .containsExactly(new Alias(HOME + "old", Optional.of(menu)));
      assertThat(job.rows("links", Link.class))
          .extracting(Link::target)
          .containsExactly(menu, menu);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "http://a.test, 404, , http://a.test/",
    "http://A.test/, 301, http://b.test/, http://a.test/",
    "http://admin@a.test/, 401, , http://a.test/",
    "http://a.test/, 404, , http://a.test:80/",
    "http://a.test/, 301, http://a.test:80/, http://a.test:80/"
  })
  void anotherSpellingHidesNoPage(String other, int status, String location, String url) {
    try (JobDriver job = indexed(answer(other, status, location), page(url, "<title>A</title>"))) {
      assertThat(job.rows("documents", Entry.class)).containsExactly(new Entry(HOME, "A", HOME));
      assertThat(job.rows("aliases", Alias.class)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          noindex max-image-preview:large                       | true
          max-snippet: 20 noindex                               | true
          NOINDEX; nofollow                                     | true
          *: noindex                                            | true
          unavailable_after: 25 Jun 2010 15:00:00 PST, noindex  | true
          unavailable_after: 2020-09-21T10:00:00+01:00, noindex | true
          unavailable_after: 1 May 2030 9:00 GMT+01:00, noindex | true
          noindex, otherbot: all                                | true
          max-image-preview: none                               | false
          otherbot: nofollow, noindex                           | false
          """)
  void eachRuleForRobotsIsReadByItself(String rules, boolean noindex) {
    assertThat(Document.parse(HOME, Utf8.of(""), List.of(rules)).noindex()).isEqualTo(noindex);
  }

  @Test
  void aSharpSNamesNoOtherDomain() {
    try (JobDriver job = indexed(page(HOME, "<a href='http://straße.test/'>street</a>"))) {
      assertThat(job.rows("links", Link.class))
          .containsExactly(new Link("http://straße.test/", HOME, "street"));
    }
  }

  @Test
  void aCanonicalLinkToAnotherSpellingOfThePageIsNone() {
    Utf8 html = Utf8.of("<link rel=canonical href=/café>");

    assertThat(Document.parse(HOME + "caf%C3%A9", html, List.of()).canonical()).isEmpty();
  }

  private JobDriver indexed(Fetch... fetches) {
    JobDriver job = Drivers.start(new LinkGraph(), folder);
    job.submit("crawl", Stream.of(fetches).map(Change::upsert).toList());
    job.run();
    return job;
  }

  private static Fetch page(String url, String html) {
    return new Fetch(url, 200, Optional.empty(), Optional.of(Utf8.of(html)));
  }

  private static Fetch answer(String url, int status, String location) {
    var headers = new Headers(Optional.ofNullable(location), Optional.empty());
    return new Fetch(url, status, Optional.of(headers), Optional.empty());
  }
}
