package dev.deltaforge.examples.webindex.html;

import java.util.List;
import java.util.Optional;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;

/**
 * What {@code Jsoup.parse} finds in a page.
 *
 * @param text the document's {@code text()}
 * @param anchors its {@code a[href]} elements, in order
 */
public record Html(String text, List<Anchor> anchors) {
  public Html {
    anchors = List.copyOf(anchors);
  }

  /**
   * An {@code a[href]} element.
   *
   * @param base what its {@code href} is relative to
   */
  public record Anchor(String base, String href, String rel, String text) {}

  /** Reads the page at {@code url}. */
  public static Html read(String html, String url) {
    return readQuickly(html, url).orElseGet(() -> askJsoup(html, url));
  }

  static Optional<Html> readQuickly(String html, String url) {
    try {
      return Optional.of(new Tokenizer(html, url).read());
    } catch (Unsupported unsupported) {
      return Optional.empty();
    }
  }

  /** Returns the address that a {@code <base>} names, or an empty string if it names none. */
  static String resolve(String url, String href) {
    try {
      return Document.createShell(url).attr("href", href).absUrl("href");
    } catch (RuntimeException e) {
      // Only jsoup can say whether its parser would have met this too.
      throw new Unsupported();
    }
  }

  static Html askJsoup(String html, String url) {
    Document document;
    try {
      document = Jsoup.parse(html, url);
    } catch (RuntimeException e) {
      // By the job's definition, such a page is empty. jsoup throws on <base href=" jar:#x">, and
      // on some pages that leave over 512 elements open.
      return new Html("", List.of());
    }
    return new Html(
        document.text(),
        document.getElementsByTag("a").stream()
            .filter(a -> a.hasAttr("href"))
            .map(a -> new Anchor(a.baseUri(), a.attr("href"), a.attr("rel"), a.text()))
            .toList());
  }
}
