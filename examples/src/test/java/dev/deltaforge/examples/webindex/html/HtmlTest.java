package dev.deltaforge.examples.webindex.html;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the quick reader takes on, it must read as jsoup does. */
class HtmlTest {
  private static final int CASES = Integer.getInteger("fuzz.cases", 20_000);
  private static final String URL = "https://a.com/";
  private static final Pattern SPACE = Pattern.compile("[\\x00- \u00a0]+");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<!DOCTYPE html>\n<html><head><title>A</title></head><body><p>b<p>c</body></html>\n",
        "<ul><li><a href='/?a&amp;b' REL=me> one\n t&shy;wo </a><li>x<b>y</b></ul>z",
        "<table>\n<tr><td>a<td>b</table><pre><a href=c>d e</a>\n f</pre></p>",
        "a<button><svg><path d=''/></svg></button><select><option>b<option>c</select>",
        "<script>if (a<b) c('</p>')</script><noscript><img src=d></noscript><!-- <p> -->e"
      })
  void usualMarkupIsTidy(String html) {
    assertThat(isTidyAndReadRightly(html)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<table><tr><td><a href=a></th><table></table>b",
        "<table><tr><td><a href=a>b</th><form>c</form>d</a></table>"
      })
  void aCellThatIsEndedByTheWrongTagReadsAsInJsoup(String html) {
    isTidyAndReadRightly(html);
  }

  @Test
  void deepAndWidePagesAreLeftToJsoup() {
    assertThat(isTidyAndReadRightly("<div>".repeat(1000) + "<a href=b>c")).isFalse();
    assertThat(isTidyAndReadRightly("<a" + " x".repeat(1000) + " href=b>c")).isFalse();
  }

  @Test
  void nearlyTidyPagesReadAsInJsoup() {
    NearlyTidyPages pages = new NearlyTidyPages(4);
    int tidy = 0;
    for (int i = 0; i < 10 * CASES; i++) {
      tidy += isTidyAndReadRightly(i % 3 == 0 ? pages.damage(pages.next()) : pages.next()) ? 1 : 0;
    }
    assertThat(tidy).as("pages that were tidy").isBetween(3 * CASES, 7 * CASES);
  }

  @Test
  void whateverIsTakenForTidyReadsAsInJsoup() {
    NearlyTidyPages pages = new NearlyTidyPages(6);
    for (int i = 0; i < 2 * CASES; i++) {
      assertThat(isTidyAndReadRightly(pages.grow(html -> Html.readTidy(html, URL).isPresent())))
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
    int tidy = 0;
    for (Path file : files) {
      String html = new String(Files.readAllBytes(file), UTF_8);
      tidy += isTidyAndReadRightly(html) ? 1 : 0;
      for (int slips = 0; slips < 3; slips++) {
        html = pages.damage(html);
        isTidyAndReadRightly(html);
      }
    }
    System.out.printf("%,d of %,d pages are tidy.%n", tidy, files.size());
    assertThat(tidy).isPositive();
  }

  private static boolean isTidyAndReadRightly(String html) {
    Optional<Html> quick = Html.readTidy(html, URL);
    quick.ifPresent(
        read ->
            assertThat(evenlySpaced(read))
                .as("%s", html)
                .isEqualTo(evenlySpaced(Html.askJsoup(html, URL))));
    return quick.isPresent();
  }

  private static Html evenlySpaced(Html html) {
    return new Html(SPACE.matcher(html.text()).replaceAll(" ").trim(), html.anchors());
  }
}
