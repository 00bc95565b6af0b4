package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.ReplacesSurrogates;
import dev.deltaforge.examples.webindex.html.Html;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What a reader sees of a page. Two fetches that differ only in their markup have equal ones. */
@CaseSensitive
@ReplacesSurrogates
public record Extract(String url, Utf8 text, List<Outlink> links) {
  /** A link, and the text of its anchor. */
  public record Outlink(String target, String anchor) {}

  /** Reads the page at {@code url}, which must have a normal form. */
  public static Extract of(String url, String html) {
    return of(url, Utf8.of(html));
  }

  static Extract of(String url, Utf8 html) {
    String source = Surrogates.mend(url);
    return of(source, Html.read(html, source));
  }

  static Extract of(String source, Html read) {
    Map<String, String> anchors = Page.anchorsByTarget(read, source, Page.normalForm(source));
    List<Outlink> links = new ArrayList<>(anchors.size());
    anchors.forEach((target, anchor) -> links.add(new Outlink(target, anchor)));
    return new Extract(source, read.text(), links);
  }

  /** Another crawler may have made this, so its links go through the same rules as a page's. */
  Page page() {
    List<Html.Anchor> anchors =
        links.stream().map(link -> new Html.Anchor(url, link.target, "", link.anchor)).toList();
    return Page.of(of(url, new Html(text, anchors)));
  }
}
