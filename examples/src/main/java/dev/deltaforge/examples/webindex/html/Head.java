package dev.deltaforge.examples.webindex.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.html.Html.Anchor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Attributes;
import org.jsoup.nodes.Document;

/**
 * What a page says about itself. It is found in the finished tree, so {@link Html#read} pays
 * nothing for it.
 *
 * @param title that of the head's first {@code <title>}, with single spaces; or empty
 * @param canonical the head's first {@code <link rel=canonical href>}
 * @param robots the {@code content} of each {@code <meta name=robots>}, even in the body
 */
public record Head(String title, Optional<Anchor> canonical, List<String> robots) {
  private static final Pattern SPACES = Pattern.compile("[ \t\n\f\r]+");

  /** A page's text and anchors, and its head. */
  public record Page(Html html, Head head) {}

  /** Reads the page at {@code url}. */
  public static Page read(Utf8 html, String url) {
    return readQuickly(html, url).orElseGet(() -> askJsoup(html.toString(), url));
  }

  static Optional<Page> readQuickly(Utf8 html, String url) {
    try {
      Tokenizer tokens = new Tokenizer(html, url);
      return Optional.of(new Page(tokens.read(), tokens.head()));
    } catch (Unsupported unsupported) {
      return Optional.empty();
    }
  }

  static Page askJsoup(String html, String url) {
    Document document = Html.parse(html, url);
    Finder found = new Finder(document.baseUri());
    for (var child : document.head().children()) {
      if (child.nameIs("title")) {
        found.title(child.wholeText());
      } else if (child.nameIs("link")) {
        found.link(child.attributes());
      }
    }
    document.getElementsByTag("meta").forEach(meta -> found.meta(meta.attributes()));
    return new Page(Html.of(document), found.head());
  }

  /** Our tree has no {@code <head>}: its children are the root's, before the body. */
  static Head of(Element root, byte[] html, String base) {
    Finder found = new Finder(base);
    for (Node node = root.first; node != null; node = after(node)) {
      if (node instanceof Element element) {
        boolean isInHead = element.parent == root;
        if (isInHead && element.tag == Tag.TITLE) {
          found.title(element.first instanceof Node.Run run ? run.decode() : "");
        } else if (isInHead && element.tag.name.equals("link")) {
          attributesOf(element, html, "canonical").ifPresent(found::link);
        } else if (element.tag.name.equals("meta")) {
          attributesOf(element, html, "robots").ifPresent(found::meta);
        }
      }
    }
    return found.head();
  }

  private static Node after(Node node) {
    if (node instanceof Element element && element.first != null) {
      return element.first;
    }
    Node ended = node;
    while (ended != null && ended.next == null) {
      ended = ended.parent;
    }
    return ended == null ? null : ended.next;
  }

  /** The tokenizer has skipped them, so jsoup reads the few tags that may have this word. */
  private static Optional<Attributes> attributesOf(Element element, byte[] html, String word) {
    int start = element.attributesStart;
    String rest = new String(html, start, element.attributesEnd - start, UTF_8);
    return rest.toLowerCase(Locale.ROOT).contains(word) || rest.contains("&#")
        ? Optional.of(Jsoup.parse("<link" + rest).head().child(0).attributes())
        : Optional.empty();
  }

  private static final class Finder {
    private final String base;
    private final List<String> robots = new ArrayList<>();
    private String title;
    private Anchor canonical;

    Finder(String base) {
      this.base = base;
    }

    void title(String text) {
      title = title == null ? SPACES.matcher(text).replaceAll(" ").trim() : title;
    }

    void link(Attributes link) {
      String rel = link.get("rel").toLowerCase(Locale.ROOT);
      if (canonical == null
          && link.hasKey("href")
          && SPACES.splitAsStream(rel).anyMatch("canonical"::equals)) {
        canonical = new Anchor(base, link.get("href"), rel, "");
      }
    }

    void meta(Attributes meta) {
      if (meta.get("name").trim().toLowerCase(Locale.ROOT).equals("robots")) {
        robots.add(meta.get("content"));
      }
    }

    Head head() {
      return new Head(title == null ? "" : title, Optional.ofNullable(canonical), robots);
    }
  }
}
