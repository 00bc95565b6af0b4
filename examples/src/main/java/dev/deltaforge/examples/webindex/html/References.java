package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

import org.jsoup.parser.Parser;

/** Has jsoup decode character references, and remembers its recent answers. */
final class References {
  /** jsoup has a limit of its own, which is far higher. */
  private static final int LONGEST = 200;

  /** Each reference has one slot, and takes it over. Threads may race, as entries are immutable. */
  private static final Known[] RECENT = new Known[1 << 12];

  private record Known(String reference, String text) {}

  private References() {}

  static String inText(String text) {
    return decode(text, false);
  }

  static String inAttribute(String value) {
    return value.indexOf('&') < 0 ? value : decode(value, true);
  }

  private static String decode(String text, boolean inAttribute) {
    StringBuilder decoded = new StringBuilder(text.length());
    int done = 0;
    boolean dependsOnContext = false;
    for (int start; (start = text.indexOf('&', done)) >= 0; ) {
      decoded.append(text.substring(done, start));
      done = endOfReference(text, start);
      String reference = text.substring(start, done);
      if (!inAttribute || reference.equals("&amp;") || reference.startsWith("&#")) {
        decoded.append(lookUp(reference));
      } else if (text.startsWith("=", done) && !reference.endsWith(";")) {
        // The name of a query's parameter, as in "?a=1&copy=2", is never a reference.
        decoded.append(reference);
      } else {
        // jsoup will decode the whole value, but we still check the lengths of its references.
        dependsOnContext = true;
      }
    }
    return dependsOnContext
        ? Parser.unescapeEntities(text, true)
        : decoded.append(text.substring(done)).toString();
  }

  private static int endOfReference(String text, int start) {
    int end = text.startsWith("#", start + 1) ? start + 2 : start + 1;
    while (end < text.length() && Characters.isLetterOrDigit(text.charAt(end))) {
      end++;
    }
    require(end - start <= LONGEST);
    return text.startsWith(";", end) ? end + 1 : end;
  }

  private static String lookUp(String reference) {
    int slot = Math.floorMod(reference.hashCode(), RECENT.length);
    Known known = RECENT[slot];
    if (known == null || !known.reference().equals(reference)) {
      known = new Known(reference, Parser.unescapeEntities(reference, false));
      RECENT[slot] = known;
    }
    return known.text();
  }
}
