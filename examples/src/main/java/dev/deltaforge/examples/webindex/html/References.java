package dev.deltaforge.examples.webindex.html;

import org.jsoup.parser.Parser;

/** Has jsoup decode character references, and remembers its recent answers. */
final class References {
  /** Each reference has one slot, and takes it over. Threads may race, as entries are immutable. */
  private static final Known[] RECENT = new Known[1 << 12];

  private record Known(String reference, String text) {}

  private References() {}

  /** Returns what a short piece of text that starts with {@code &} stands for. */
  static String inText(String reference) {
    int slot = Math.floorMod(reference.hashCode(), RECENT.length);
    Known known = RECENT[slot];
    if (known == null || !known.reference().equals(reference)) {
      known = new Known(reference, Parser.unescapeEntities(reference, false));
      RECENT[slot] = known;
    }
    return known.text();
  }

  static String inAttribute(String value) {
    boolean plain = value.replace("&amp;", "").indexOf('&') < 0;
    return plain ? value.replace("&amp;", "&") : Parser.unescapeEntities(value, true);
  }
}
