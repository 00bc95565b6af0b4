package dev.deltaforge.examples.webindex.html;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Utf8;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the quick reader takes on, it must read as jsoup does. */
class HtmlTest {
  private static final int CASES =
      Integer.getInteger("fuzz.cases", Boolean.getBoolean("allSeeds") ? 20_000 : 5_000);
  private static final String URL = "https://a.com/";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<!DOCTYPE html>\n<html><head><title>A</title></head><body><p>b<p>c</body></html>\n",
        "<ul><li><a href='/?a&amp;b' REL=me> one\n t&shy;wo </a><li>x<b>y</b></ul>z",
        "<table>\n<tr><td>a<td>b</table><pre><a href=c>d e</a>\n f</pre></p>",
        "a<button><svg><path d=''/></svg></button><select><option>b<option>c</select>",
        "<script>if (a<b) c('</p>')</script><noscript><img src=d></noscript><!-- <p> -->e",
        "<base href=//b.com/c/><my-card><p><a href=d>e<p>f<div>g</a>h</div></my-card>",
        "<table>a<tr><b>c<td>d</table>e<svg><title>f</title><a href=g>h</a></svg>",
        "<noscript>a</noscript><!---->b",
        "</head><noscript>a</noscript><!---->b",
        "<script><!-- <script> --></script>a<script></script>b",
        "<script><!-- a('<script>b</script>') --></script>c<template><li>d</template>"
      })
  void usualMarkupIsSupported(String html) {
    assertThat(isSupportedAndReadRightly(html)).isTrue();
  }

  @Test
  void theCopiesOfAnUnclosedLinkShareItsAddress() {
    var anchors = Html.read(Utf8.of("<p><a href=data:long rel=nofollow>a<p>b<p>c"), URL).anchors();

    assertThat(anchors).hasSize(3);
    assertThat(anchors.get(2).href()).isSameAs(anchors.get(0).href());
    assertThat(anchors.get(2).rel()).isSameAs(anchors.get(0).rel());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<table><tr><td><a href=a></th><table></table>b",
        "<table><tr><td><a href=a>b</th><form>c</form>d</a></table>",
        "<template><a href=a><object></template><noscript>",
        "<template><template><a><object></template>b<td>c",
        "<table>a<input TYPE=hidden>b",
        "<table>a<input Type=text type=hidden>b"
      })
  void pagesThatWereOnceMisreadReadAsInJsoup(String html) {
    isSupportedAndReadRightly(html);
  }

  /** jsoup cuts a reference off where its buffer ends, which depends on its place in the page. */
  @Test
  void veryLongReferencesReadAsInJsoup() {
    for (String pattern : List.of("%s", "<a href='%s'>", "<a href='&lt;%s'>")) {
      for (int zeros = 100; zeros < 3000; zeros += 100) {
        String reference = "&#" + "0".repeat(zeros) + "65;";
        isSupportedAndReadRightly("x".repeat(900) + pattern.formatted(reference));
      }
    }
  }

  @Test
  void deepAndWidePagesAreLeftToJsoup() {
    assertThat(isSupportedAndReadRightly("<div>".repeat(1000) + "<a href=b>c")).isFalse();
    assertThat(isSupportedAndReadRightly("<a" + " x".repeat(1000) + " href=b>c")).isFalse();
  }

  /** The fuzzers' pages are too small to reach these limits of the standard's and of jsoup's. */
  @Test
  void longRunsOfOpenElementsReadAsInJsoup() {
    List<String> patterns =
        List.of(
            "<dl><dd><a href=a>b%s<dt>c",
            "<pre><a href=a>%sb  c\u00add",
            "<a href=a>b%sc</a>d",
            "<a href=a>b%s<div>c</a>d</div>e",
            "<p><a href=a>b%s</p>c",
            "<p><b><a href=a>b%s</p>c</b></b></b>d</b>e",
            "<a href=a>%s<a href=b>c");
    for (String pattern : patterns) {
      for (String run : List.of("<span>", "<div>", "<b>", "<b><i><u><s><tt>", "<i><div>")) {
        for (int times = 0; times < 30; times++) {
          isSupportedAndReadRightly(pattern.formatted(run.repeat(times)));
        }
      }
    }
  }

  @Test
  void anAnchorIsReopenedOnlyAsFarOutAsInJsoup() {
    String html = "<p><a href=a>b";
    for (String tag : "b big code em font i nobr s small strike strong tt u".split(" ")) {
      html += "<" + tag + ">";
      isSupportedAndReadRightly(html + "</p>c");
    }
  }

  @Test
  void nearlyTidyPagesReadAsInJsoup() {
    NearlyTidyPages pages = new NearlyTidyPages(4);
    int supported = 0;
    for (int i = 0; i < 10 * CASES; i++) {
      supported +=
          isSupportedAndReadRightly(i % 3 == 0 ? pages.damage(pages.next()) : pages.next()) ? 1 : 0;
    }
    assertThat(supported).as("pages that were supported").isGreaterThan(7 * CASES);
  }

  @Test
  void headsReadAsInJsoupWhereverTheirTagsStand() {
    NearlyTidyPages pages = new NearlyTidyPages(7);
    Random random = new Random(7);
    List<String> tags =
        List.of(
            "<title> a &amp;\n b</title>",
            "<link rel='x Canonical' href=../c>",
            "<link href='d?&copy=1' rel=c&#97;nonical />",
            "<link rel=canonical>",
            "<base href=//b.com/e/f/>",
            "<META content=noindex NAME=Robots>");
    int withHead = 0;
    for (int i = 0; i < 4 * CASES; i++) {
      StringBuilder html = new StringBuilder(pages.next());
      for (int added = 0; added < 4; added++) {
        int at = html.indexOf("<", random.nextInt(1 + random.nextInt(1 + html.length())));
        html.insert(Math.max(0, at), tags.get(random.nextInt(tags.size())));
      }
      if (isSupportedAndReadRightly(html.toString())) {
        withHead += Head.read(Utf8.of(html.toString()), URL).head().canonical().isPresent() ? 1 : 0;
      }
    }
    assertThat(withHead).as("pages with a canonical link").isGreaterThan(CASES / 10);
  }

  @Test
  void whateverIsSupportedReadsAsInJsoup() {
    NearlyTidyPages pages = new NearlyTidyPages(6);
    for (int i = 0; i < 2 * CASES; i++) {
      assertThat(
              isSupportedAndReadRightly(
                  pages.grow(html -> Html.readQuickly(Utf8.of(html), URL).isPresent())))
          .isTrue();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "real.html", matches = ".+")
  void realPagesReadAsInJsoupAlsoWhenDamaged() throws IOException {
    NearlyTidyPages pages = new NearlyTidyPages(5);
    List<Path> files;
    try (Stream<Path> all = Files.walk(Path.of(System.getProperty("real.html")))) {
      files =
          all.filter(file -> file.toString().endsWith(".html") && Files.isRegularFile(file))
              .toList();
    }
    int supported = 0;
    for (Path file : files) {
      String html = new String(Files.readAllBytes(file), UTF_8);
      supported += isSupportedAndReadRightly(html) ? 1 : 0;
      for (int slips = 0; slips < 3; slips++) {
        html = pages.damage(html);
        isSupportedAndReadRightly(html);
      }
    }
    System.out.printf("%,d of %,d pages are supported.%n", supported, files.size());
    assertThat(supported).isPositive();
  }

  private static boolean isSupportedAndReadRightly(String html) {
    Utf8 page = Utf8.of(html);
    Optional<Html> quick = Html.readQuickly(page, URL);
    quick.ifPresent(
        read -> assertThat(read).as("%s", html).isEqualTo(Html.askJsoup(page.toString(), URL)));
    Head.readQuickly(page, URL)
        .ifPresent(
            read -> assertThat(read).as("%s", html).isEqualTo(Head.askJsoup(page.toString(), URL)));
    return quick.isPresent();
  }
}
