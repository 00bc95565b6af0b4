package dev.deltaforge.examples.webindex;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Cuts a text into terms: runs of 2 to 40 letters and digits, in lower case. */
final class Terms {
  private static final int SHORTEST = 2;
  private static final int LONGEST = 40;

  private Terms() {}

  /** Returns each term of {@code text} once. */
  static List<String> of(String text) {
    Set<String> terms = new LinkedHashSet<>();
    for (int at = 0;
        at < text.length();
        at = text.offsetByCodePoints(at, at < text.length() ? 1 : 0)) {
      int start = at;
      int length = 0;
      while (at < text.length() && Character.isLetterOrDigit(text.codePointAt(at))) {
        at += Character.charCount(text.codePointAt(at));
        length++;
      }
      if (length >= SHORTEST && length <= LONGEST) {
        terms.add(text.substring(start, at).toLowerCase(Locale.ROOT));
      }
    }
    return List.copyOf(terms);
  }
}
