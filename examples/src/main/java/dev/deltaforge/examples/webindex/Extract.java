package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.ReplacesSurrogates;
import dev.deltaforge.examples.webindex.html.Html;
import java.util.List;

/** What a reader sees of a page. Two fetches that differ only in their markup have equal ones. */
@CaseSensitive
@ReplacesSurrogates
public record Extract(String url, String text, List<Outlink> links) {
  /** A link, and the text of its anchor. */
  public record Outlink(String target, String anchor) {}

  /** Reads the page at {@code url}, which must have a normal form. */
  public static Extract of(String url, String html) {
    String source = Surrogates.mend(url);
    Html read = Html.read(Utf8.of(html), source);
    List<Outlink> links =
        Page.anchorsByTarget(read, source, Page.normalForm(source)).entrySet().stream()
            .map(link -> new Outlink(link.getKey(), link.getValue()))
            .toList();
    return new Extract(source, Surrogates.mend(read.text()), links);
  }

  /** Another crawler may have made this, so its links go through the same rules as a page's. */
  Page page() {
    List<Html.Anchor> anchors =
        links.stream().map(link -> new Html.Anchor(url, link.target, "", link.anchor)).toList();
    return Page.of(url, new Html(text, anchors));
  }
}
