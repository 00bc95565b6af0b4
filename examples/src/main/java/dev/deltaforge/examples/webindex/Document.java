package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.Extract.Outlink;
import dev.deltaforge.examples.webindex.html.Head;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A parsed page.
 *
 * @param url as the crawl spells it
 * @param canonical where its canonical link leads, in normal form, unless that is the page itself
 * @param noindex whether a {@code <meta name=robots>} or an {@code X-Robots-Tag} tells every robot
 *     not to index it
 * @param nofollow whether they tell every robot not to follow its links
 * @param links one for each other target, in normal form, but none with {@code rel=nofollow}
 */
public record Document(
    String url,
    String title,
    String text,
    Optional<String> canonical,
    boolean noindex,
    boolean nofollow,
    List<Outlink> links) {
  private static final Pattern RULE_WITH_A_VALUE =
      Pattern.compile(
          "(max-snippet|max-image-preview|max-video-preview|unavailable_after)\\s*:\\s*[^\\s,;]*");

  /**
   * Any other word before a colon names the robot that the rest is meant for, but not GMT+01:00.
   */
  private static final Pattern WORD = Pattern.compile("([a-z*][^\\s,;:]*+)(\\s*+:(?!\\d))?");

  /**
   * Parses the page at {@code url}, which must have a normal form.
   *
   * @param robotsTags the values of its {@code X-Robots-Tag} headers
   */
  public static Document parse(String url, Utf8 html, List<String> robotsTags) {
    String source = Surrogates.mend(url);
    Head.Page page = Head.read(html, source);
    Extract extract = Extract.of(source, page.html());
    Set<String> rules = new HashSet<>();
    robotsTags.forEach(tag -> addRules(tag, rules));
    page.head().robots().forEach(content -> addRules(content, rules));
    return new Document(
        source,
        Surrogates.mend(page.head().title()),
        extract.text().toString(),
        page.head()
            .canonical()
            .flatMap(link -> new Targets(link.base()).of(link.href()))
            .filter(
                target -> !Requested.form(target).equals(Requested.form(Page.normalForm(source)))),
        rules.contains("noindex") || rules.contains("none"),
        rules.contains("nofollow") || rules.contains("none"),
        extract.links());
  }

  /** Returns its URL in the normal form that links have. */
  public String address() {
    return Page.normalForm(url);
  }

  /** Returns its terms and weighted links, as the four tables count them. */
  public Page page() {
    return Page.of(new Extract(url, Utf8.of(text), links));
  }

  private static void addRules(String list, Set<String> rules) {
    Matcher word =
        WORD.matcher(RULE_WITH_A_VALUE.matcher(list.toLowerCase(Locale.ROOT)).replaceAll(" "));
    for (boolean isForAll = true; word.find(); ) {
      if (word.group(2) != null) {
        isForAll = word.group(1).equals("*");
      } else if (isForAll) {
        rules.add(word.group(1));
      }
    }
  }
}
