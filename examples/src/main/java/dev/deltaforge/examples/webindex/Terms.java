package dev.deltaforge.examples.webindex;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Cuts a text into terms: runs of 2 to 40 letters and digits, in lower case. An ASCII run is folded
 * and looked up where it lies, so that only a new term becomes a string.
 */
final class Terms {
  private static final int SHORTEST = 2;
  private static final int LONGEST = 40;

  /** Secret, so that no page can be written to collide. It has no effect on the result. */
  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  private final List<String> terms;

  /** Open addressing, at most half full: the top half of a term's hash, then its position + 1. */
  private long[] slots;

  private Terms(int textLength) {
    int expected = Math.min(textLength / 6 + 1, 1 << 10);
    terms = new ArrayList<>(expected);
    slots = new long[4 * Integer.highestOneBit(expected)];
  }

  /** Returns each term of {@code text} once, in the order of first use. */
  static List<String> of(String text) {
    char[] chars = text.toCharArray();
    Terms found = new Terms(chars.length);
    for (int at = 0; at < chars.length; at++) {
      int start = at;
      for (char c; at < chars.length && (c = fold(chars[at])) != 0; at++) {
        chars[at] = c;
      }
      if (at < chars.length && chars[at] >= 0x80) {
        at = found.addRun(text, start);
      } else if (isTerm(at - start)) {
        found.add(chars, start, at);
      }
    }
    return found.terms;
  }

  /** Adds the run at {@code start} in any script, and returns where it ends. */
  private int addRun(String text, int start) {
    int end = start;
    int codePoints = 0;
    for (int c;
        end < text.length() && Character.isLetterOrDigit(c = text.codePointAt(end));
        codePoints++) {
      end += Character.charCount(c);
    }
    if (isTerm(codePoints)) {
      char[] term = text.substring(start, end).toLowerCase(Locale.ROOT).toCharArray();
      add(term, 0, term.length);
    }
    return end;
  }

  private void add(char[] chars, int start, int end) {
    long hash = 0;
    for (int at = start; at < end; at++) {
      hash = (hash + chars[at]) * MULTIPLIER;
    }
    int tag = (int) (hash >>> 32);
    int slot = tag & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      if ((int) (slots[slot] >>> 32) == tag
          && spells(terms.get((int) slots[slot] - 1), chars, start, end)) {
        return;
      }
    }
    terms.add(new String(chars, start, end - start));
    slots[slot] = (long) tag << 32 | terms.size();
    if (2 * terms.size() > slots.length) {
      grow();
    }
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      int slot = (int) (entry >>> 32) & (slots.length - 1);
      while (entry != 0 && slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] |= entry;
    }
  }

  private static boolean spells(String term, char[] chars, int start, int end) {
    int same = 0;
    while (same < term.length() && start + same < end && term.charAt(same) == chars[start + same]) {
      same++;
    }
    return same == term.length() && start + same == end;
  }

  private static boolean isTerm(int codePoints) {
    return codePoints >= SHORTEST && codePoints <= LONGEST;
  }

  /** Returns an ASCII letter or digit in lower case, and 0 for any other character. */
  private static char fold(char c) {
    int lower = c | 0x20;
    return lower >= 'a' && lower <= 'z' ? (char) lower : c >= '0' && c <= '9' ? c : 0;
  }
}
