package dev.deltaforge.examples.webindex;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;

/** What the index wants of one page: its different terms, and one link for each of its targets. */
public record Page(String domain, List<String> terms, List<Link> links) {
  /** What a page shares out equally among its links. */
  private static final long PAGE_WEIGHT = 1_000_000;

  private static final Pattern NOFOLLOW =
      Pattern.compile("(?i)(?<![^ \t\n\f\r])nofollow(?![^ \t\n\f\r])");

  /** Reads the page at {@code url}, which must have a normal form. */
  public static Page parse(String url, String html) {
    String source = Surrogates.mend(url);
    Document document = documentOf(html, source);
    String domain = Domains.of(source);
    Map<String, String> anchors = anchorsByTarget(document, source);
    List<Link> links = new ArrayList<>(anchors.size());
    anchors.forEach(
        (target, anchor) ->
            links.add(
                new Link(
                    source,
                    domain,
                    target,
                    Domains.of(target),
                    anchor,
                    PAGE_WEIGHT / anchors.size())));
    return new Page(domain, Terms.of(document.text()), links);
  }

  private static Document documentOf(String html, String source) {
    try {
      return Jsoup.parse(html, source);
    } catch (NullPointerException noPath) {
      // jsoup trips over <base href=" jar:#x">. One hostile page must not stop every run.
      return new Document(source);
    }
  }

  private static Map<String, String> anchorsByTarget(Document document, String source) {
    String self = Url.parse(source).orElseThrow().normalForm();
    Map<String, String> anchors = new LinkedHashMap<>();
    Targets targets = new Targets(document.baseUri());
    for (Element link : document.getElementsByTag("a")) {
      if (link.hasAttr("href") && isFollowed(link)) {
        String target = targets.of(link).orElse(self);
        if (!target.equals(self)) {
          anchors.computeIfAbsent(target, first -> Surrogates.mend(link.text()));
        }
      }
    }
    return anchors;
  }

  private static boolean isFollowed(Element link) {
    String rel = link.attr("rel");
    return rel.isEmpty() || !NOFOLLOW.matcher(rel).find();
  }
}
