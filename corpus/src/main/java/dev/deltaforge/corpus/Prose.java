package dev.deltaforge.corpus;

import java.util.function.Function;

/** Writes what a reader of a page sees: sentences, phrases and links. */
record Prose(Sites sites, Text out, Function<Dice, byte[]> vocabulary) {
  private static final String[] ASIDES = {" &amp; ", " &mdash; ", "&nbsp;", "&#8217;s ", " / "};

  void sentences(Dice dice) {
    for (int sentence = dice.below(3); sentence >= 0; sentence--) {
      phrase(dice, 3 + dice.below(10));
      switch (dice.below(10)) {
        case 0 -> out.html(" <em>").raw(vocabulary.apply(dice)).html("</em> ");
        case 1 -> out.html(" " + dice.below(2030) + " ");
        case 2, 3 -> out.html(dice.pick(ASIDES));
        default -> out.html(", ");
      }
      words(dice, 2 + dice.below(5));
      out.html(". ");
    }
  }

  void link(Address page, String origin, Dice dice) {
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

  void phrase(Dice dice, int words) {
    int start = out.length();
    words(dice, words);
    out.capitalize(start);
  }

  private void words(Dice dice, int count) {
    for (int word = 0; word < count; word++) {
      out.html(word == 0 ? "" : " ").raw(vocabulary.apply(dice));
    }
  }
}
