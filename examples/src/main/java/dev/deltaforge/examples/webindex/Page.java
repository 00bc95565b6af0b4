package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.html.Html;
import dev.deltaforge.examples.webindex.html.Html.Anchor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** What the index wants of one page: its different terms, and one link for each of its targets. */
public record Page(String domain, List<String> terms, List<Link> links) {
  /** What a page shares out equally among its links. */
  private static final long PAGE_WEIGHT = 1_000_000;

  private static final Pattern NOFOLLOW =
      Pattern.compile("(?i)(?<![^ \t\n\f\r])nofollow(?![^ \t\n\f\r])");

  /** Reads the page at {@code url}, which must have a normal form. */
  public static Page parse(String url, Utf8 html) {
    return Parsed.of(url, html).page();
  }

  /** A page's text and anchors. A new token in a script or in a comment leaves them the same. */
  record Parsed(String source, Html read) {
    static Parsed of(String url, Utf8 html) {
      String source = Surrogates.mend(url);
      return new Parsed(source, Html.read(html, source));
    }

    Page page() {
      return Page.of(Extract.of(source, read));
    }
  }

  /** The links must be in normal form, with one for each target. */
  static Page of(Extract read) {
    String domain = Domains.of(read.url());
    // Several steps read a page, and would each get a copy of a list that they could change.
    return new Page(
        domain,
        Collections.unmodifiableList(Terms.of(read.text())),
        Collections.unmodifiableList(linksOf(read.url(), domain, read.links())));
  }

  static List<Link> linksOf(String source, String domain, List<Extract.Outlink> anchors) {
    String self = normalForm(source);
    // A target that starts like the page up to its path has the same host, and needs no lookup.
    String origin = self.substring(0, self.indexOf('/', self.indexOf("//") + 2) + 1);
    String domainOfOrigin = self.equals(source) ? domain : Domains.of(self);
    List<Link> links = new ArrayList<>(anchors.size());
    for (Extract.Outlink link : anchors) {
      String target = link.target();
      String targetDomain = target.startsWith(origin) ? domainOfOrigin : Domains.of(target);
      links.add(
          new Link(
              source, domain, target, targetDomain, link.anchor(), PAGE_WEIGHT / anchors.size()));
    }
    return links;
  }

  static String normalForm(String source) {
    return Url.parse(source).orElseThrow().normalForm();
  }

  static Map<String, String> anchorsByTarget(Html html, String source, String self) {
    Map<String, String> anchors = new LinkedHashMap<>();
    Targets targets = new Targets(source);
    for (Anchor link : html.anchors()) {
      if (link.rel().isEmpty() || !NOFOLLOW.matcher(link.rel()).find()) {
        targets = targets.on(link.base());
        String target = targets.of(link.href()).orElse(self);
        if (!target.equals(self)) {
          anchors.computeIfAbsent(target, first -> Surrogates.mend(link.text()));
        }
      }
    }
    return anchors;
  }
}
