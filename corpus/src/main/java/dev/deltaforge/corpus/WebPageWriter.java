package dev.deltaforge.corpus;

/**
 * Writes the pages of {@link Profile#WEB}. Its numbers are fitted to saved pages of the open web:
 * see {@code journal/web-crawl.md}.
 *
 * <p>Scripts, styles and menus come from the site's seed, so a site's pages share them, though each
 * page has more or less of them. Teasers and the article are the page's own. An edit changes only
 * the article or its links.
 */
final class WebPageWriter implements PageWriter {
  private static final double UNTIDY_PERCENT = 61;
  private static final int TOPIC_WORDS = 150;
  private static final double TOPIC_PERCENT = 52;

  /** Markup that is common on the web, and that a parser has special rules for, or must repair. */
  private static final String[] QUIRKS = {
    "<script>document.write('<script src=\"/$/$.js\"></scr'+'ipt>')</script>",
    "<base href=\"/\">",
    "<svg class=\"$\"><title>Menu</title><linearGradient id=\"$\"><stop/></linearGradient></svg>",
    "<$-widget data-slot=\"#\"></$-widget>",
    "<div><li class=\"$\">More</li></div>",
    "<p><b><i>Note</b></i></p>",
    "<div class=\"$\"><span class=\"$\"></div>",
    "<p><span><div class=\"$\"></div></span></p>",
    "<table><form action=\"/$\"><tr><td><font size=2>Search</td></tr></form></table>"
  };

  /** Links that the index leaves out. */
  private static final String[] DEAD_ENDS = {
    "<a href=\"javascript:void(0)\" class=\"$-toggle\">More</a>",
    "<a href=\"mailto:$@example.com\">Contact</a>",
    "<a href=\"/login?next=$\" rel=\"nofollow\">Log in</a>",
    "<a href=\"\" class=\"$\">Top</a>"
  };

  private final Sites sites;
  private final Text out;
  private final Prose prose;
  private final Boilerplate boilerplate;
  private Address page;
  private String origin;
  private long topic;

  WebPageWriter(Sites sites, Text out) {
    this.sites = sites;
    this.out = out;
    this.prose = new Prose(sites, out, this::word);
    this.boilerplate = new Boilerplate(out);
  }

  @Override
  public void write(Address page, String origin, Revision revision) {
    this.page = page;
    this.origin = origin;
    Dice layout = revision.layout();
    int scriptBytes = layout.logNormal(14_000, 1.55, 1_000_000);
    int styleBytes = layout.percent(42) ? 0 : layout.logNormal(9_000, 2.0, 1_100_000);
    int links = layout.logNormal(84, 0.8, 4000);
    int boxes = layout.logNormal(70, 1.15, 3000);
    String quirk = layout.percent(UNTIDY_PERCENT) ? layout.pick(QUIRKS) : "";
    boolean quirkIsEarly = layout.percent(65);
    boilerplate.enter(siteDice(0));

    topic = siteDice(1).next();
    head(revision, styleBytes, scriptBytes / 3);
    boilerplate.fill(quirkIsEarly ? quirk : "", layout);
    menu("nav", siteDice(2), links * 2 / 5);
    boxes(siteDice(3), boxes / 2);

    topic = layout.next();
    article(revision, layout);
    boilerplate.fill(quirkIsEarly ? "" : quirk, layout);
    teasers(layout, links / 5);
    boxes(layout, boxes / 2);

    topic = siteDice(1).next();
    menu("footer", siteDice(4), links * 2 / 5);
    boilerplate.script(siteDice(5), scriptBytes / 3);
    boilerplate.script(layout, scriptBytes / 3);
    out.html("</body>\n</html>\n");
  }

  private void head(Revision revision, int styleBytes, int scriptBytes) {
    out.html("<!DOCTYPE html>\n<html lang=\"en\">\n<head>\n<meta charset=\"utf-8\">\n<title>");
    prose.phrase(revision.layout(), 8);
    out.html("</title>\n<link rel=\"canonical\" href=\"" + origin + page.path() + "\">\n");
    out.html("<meta name=\"csrf-token\" content=\"" + Long.toHexString(revision.invisible()));
    out.html("\">\n");
    Dice site = siteDice(6);
    for (int i = 5 + site.below(20); i > 0; i--) {
      boilerplate.fill("<meta property=\"og:$\" content=\"$ $ $\">\n", site);
      boilerplate.fill("<link rel=\"stylesheet\" href=\"/themes/$/css/$.min.css?ver=#\">\n", site);
    }
    boilerplate.style(siteDice(7), styleBytes);
    boilerplate.script(siteDice(8), scriptBytes);
    out.html("</head>\n<body>");
  }

  private void menu(String tag, Dice dice, int links) {
    boilerplate.start(tag, dice);
    boilerplate.start("ul", dice);
    for (int link = 0; link < links; link++) {
      boilerplate.start("li", dice);
      if (dice.percent(14)) {
        boilerplate.fill(dice.pick(DEAD_ENDS), dice);
      } else {
        anchor(target(dice), dice);
        prose.phrase(dice, 1 + dice.below(3));
        out.html("</a>");
      }
      out.html("</li>");
    }
    out.html("</ul></" + tag + ">");
  }

  private void article(Revision revision, Dice layout) {
    int paragraphs = 4 * revision.paragraphs() + layout.logNormal(10, 1.35, 600);
    out.html("\n<article>");
    for (int paragraph = 0; paragraph < paragraphs; paragraph++) {
      Dice dice = revision.paragraph(paragraph);
      out.html("\n<p>");
      prose.sentences(dice);
      if (dice.percent(40)) {
        prose.sentences(dice);
      }
      for (int link = paragraph; link < revision.links(); link += paragraphs) {
        prose.link(page, origin, revision.link(link));
      }
      out.html("</p>");
    }
    out.html("\n</article>");
  }

  /** Each teaser links to its page twice, from a picture and from a headline. */
  private void teasers(Dice dice, int count) {
    for (int teaser = 0; teaser < count; teaser++) {
      Address target = target(dice);
      boilerplate.start("div", dice);
      anchor(target, dice);
      boilerplate.ornament(dice);
      prose.phrase(dice, 1 + dice.below(12));
      out.html("</a>");
      boilerplate.start("h3", dice);
      anchor(target, dice);
      prose.phrase(dice, 3 + dice.below(6));
      out.html("</a></h3></div>");
    }
  }

  /** Writes nested elements that hold no text. */
  private void boxes(Dice dice, int count) {
    for (int box = 0; box < count; box++) {
      boilerplate.start("div", dice);
      boilerplate.start("div", dice);
      boilerplate.ornament(dice);
      out.html("\n            </div>\n        </div>");
    }
  }

  private Address target(Dice dice) {
    return dice.percent(87) ? sites.inMenuOf(page.site(), dice) : sites.elsewhere(dice);
  }

  private void anchor(Address target, Dice dice) {
    String targetOrigin = target.origin();
    out.html("<a href=\"")
        .html(targetOrigin.equals(origin) && dice.percent(45) ? "" : targetOrigin);
    out.html(target.path().replace("&", "&amp;"));
    boilerplate.fill("\" class=\"$-link $__link\" data-action=\"$\">", dice);
  }

  /** A text keeps returning to the words of its topic. */
  private byte[] word(Dice dice) {
    boolean topical = dice.percent(TOPIC_PERCENT);
    return Vocabulary.draw(topical ? new Dice(Dice.mix(topic, dice.skewed(TOPIC_WORDS))) : dice);
  }

  private Dice siteDice(int part) {
    return new Dice(Dice.mix(Dice.mix(~page.seed(), ~page.site()), part));
  }
}
