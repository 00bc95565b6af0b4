package dev.deltaforge.examples.webindex;

import dev.deltaforge.examples.webindex.html.Unicode13;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Cuts a text into terms: runs of 2 to 40 letters and digits, in lower case. A short ASCII run is
 * read as a number in base 37, so that only a new term becomes a string.
 */
final class Terms {
  private static final int SHORTEST = 2;
  private static final int LONGEST = 40;

  /** The most digits that a long has room for. */
  private static final int LONGEST_NUMBER = 12;

  private static final int BASE = 37;

  /** For each ASCII character: 1 to 36 for a digit or a letter in either case, else 0. */
  private static final byte[] DIGITS = new byte[0x80];

  /** Secret, so that no page can be written to collide. It has no effect on the result. */
  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  static {
    for (int c = 0; c < DIGITS.length; c++) {
      DIGITS[c] = (byte) (Character.digit(c, BASE - 1) + 1);
    }
  }

  private final List<String> terms;
  private final Set<String> others = new HashSet<>();

  /** The terms that are numbers, by open addressing. At most half full. */
  private long[] numbers;

  private Terms(int textLength) {
    int expected = Math.min(textLength / 6 + 1, 1 << 10);
    terms = new ArrayList<>(expected);
    numbers = new long[4 * Integer.highestOneBit(expected)];
  }

  /** Returns each term of {@code text} once, in the order of first use. */
  static List<String> of(String text) {
    char[] chars = text.toCharArray();
    Terms found = new Terms(chars.length);
    for (int at = 0; at < chars.length; at++) {
      int start = at;
      long number = 0;
      for (char c; at < chars.length && (c = chars[at]) < 0x80 && DIGITS[c] != 0; at++) {
        number = number * BASE + DIGITS[c];
        chars[at] = (char) (c | 0x20);
      }
      if (at - start > LONGEST_NUMBER || (at < chars.length && chars[at] >= 0x80)) {
        at = found.addRun(text, start);
      } else if (at - start >= SHORTEST && found.isNew(number)) {
        found.terms.add(new String(chars, start, at - start));
      }
    }
    return found.terms;
  }

  /** Adds the run at {@code start} in any script, and returns where it ends. */
  private int addRun(String text, int start) {
    int end = start;
    int codePoints = 0;
    for (int c;
        end < text.length() && Unicode13.isLetterOrDigit(c = text.codePointAt(end));
        codePoints++) {
      end += Character.charCount(c);
    }
    if (codePoints >= SHORTEST && codePoints <= LONGEST) {
      String term = text.substring(start, end).toLowerCase(Locale.ROOT);
      long number = numberOf(term);
      if (number == 0 ? others.add(term) : isNew(number)) {
        terms.add(term);
      }
    }
    return end;
  }

  /** Returns 0 for a term that is no number. */
  private static long numberOf(String term) {
    long number = 0;
    for (int at = 0; at < term.length(); at++) {
      if (term.charAt(at) >= 0x80 || term.length() > LONGEST_NUMBER) {
        return 0;
      }
      number = number * BASE + DIGITS[term.charAt(at)];
    }
    return number;
  }

  private boolean isNew(long number) {
    if (2 * terms.size() >= numbers.length) {
      long[] old = numbers;
      numbers = new long[4 * Integer.highestOneBit(terms.size())];
      for (long known : old) {
        numbers[slotOf(known)] |= known;
      }
    }
    int slot = slotOf(number);
    boolean isNew = numbers[slot] == 0;
    numbers[slot] = number;
    return isNew;
  }

  private int slotOf(long number) {
    int slot = (int) (number * MULTIPLIER >>> Long.numberOfLeadingZeros(numbers.length - 1));
    while (numbers[slot] != 0 && numbers[slot] != number) {
      slot = (slot + 1) & (numbers.length - 1);
    }
    return slot;
  }
}
