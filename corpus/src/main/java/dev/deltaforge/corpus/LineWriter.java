package dev.deltaforge.corpus;

import java.time.Instant;

/** Spells out a page as one line of a batch: its HTML, or its deletion. */
final class LineWriter {
  private static final String[] ASIDES = {" &amp; ", " &mdash; ", "&nbsp;", "&#8217;s ", " / "};

  private final Sites sites;
  private final Text out;

  LineWriter(Sites sites, Text out) {
    this.sites = sites;
    this.out = out;
  }

  void write(long page, Revision revision, Instant fetchedAt) {
    Address address = sites.addressOf(page);
    String origin = address.origin();
    out.raw("{\"url\":\"" + origin + address.path() + "\",\"fetched_at\":\"" + fetchedAt + "\",");
    if (revision.isLive()) {
      out.raw("\"html\":\"");
      document(address, origin, revision);
      out.raw("\"}\n");
    } else {
      out.raw("\"deleted\":true}\n");
    }
  }

  /** The first three links are a menu, and the others are dealt out among the paragraphs. */
  private void document(Address page, String origin, Revision revision) {
    out.html("<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\"><title>");
    phrase(revision.layout(), 5);
    out.html("</title>\n<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">");
    out.html("\n<link rel=\"stylesheet\" href=\"/site.css\"><script>var build=\"");
    out.html(Long.toHexString(revision.invisible())).html("\";</script></head>\n<body><nav>");
    int menu = Math.min(3, revision.links());
    for (int link = 0; link < menu; link++) {
      link(page, origin, revision.link(link));
    }
    out.html("</nav>\n<div class=\"content\">\n");
    for (int paragraph = 0; paragraph < revision.paragraphs(); paragraph++) {
      out.html("<p>");
      sentences(revision.paragraph(paragraph));
      for (int link = menu + paragraph; link < revision.links(); link += revision.paragraphs()) {
        link(page, origin, revision.link(link));
      }
      out.html("</p>\n");
    }
    out.html("</div>\n<footer class=\"site-footer small\"><img src=\"/img/logo.png\" alt=\"\">");
    out.html("&copy; 2027 by its authors. All rights reserved.</footer></body></html>");
  }

  private void sentences(Dice dice) {
    for (int sentence = dice.below(3); sentence >= 0; sentence--) {
      phrase(dice, 3 + dice.below(10));
      switch (dice.below(10)) {
        case 0 -> out.html(" <em>").raw(Vocabulary.draw(dice)).html("</em> ");
        case 1 -> out.html(" " + dice.below(2030) + " ");
        case 2, 3 -> out.html(dice.pick(ASIDES));
        default -> out.html(", ");
      }
      words(dice, 2 + dice.below(5));
      out.html(". ");
    }
  }

  private void link(Address page, String origin, Dice dice) {
    Address target = dice.percent(54) ? sites.within(page.site(), dice) : sites.elsewhere(dice);
    String targetOrigin = target.origin();
    String path = target.path().replace("&", "&amp;");
    out.html("<a href=\"");
    if (!targetOrigin.equals(origin) || dice.percent(20)) {
      out.html(targetOrigin);
    } else if (page.index() > 0 && dice.percent(25)) {
      out.html("..");
    }
    out.html(path).html(dice.percent(5) ? "#top\"" : "\"");
    out.html(dice.percent(3) ? " rel=\"nofollow noopener\">" : ">");
    phrase(dice, 1 + dice.below(3));
    out.html("</a> ");
  }

  private void phrase(Dice dice, int words) {
    int start = out.length();
    words(dice, words);
    out.capitalize(start);
  }

  private void words(Dice dice, int count) {
    for (int word = 0; word < count; word++) {
      out.html(word == 0 ? "" : " ").raw(Vocabulary.draw(dice));
    }
  }
}
