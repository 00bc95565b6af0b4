package dev.deltaforge.examples.webindex;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.html.Unicode13;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Cuts a text into terms: runs of 2 to 40 letters and digits, in lower case. It looks at eight
 * bytes at once, and a short ASCII run is read as a number, so that only a new term becomes a
 * string.
 */
final class Terms {
  private static final int SHORTEST = 2;
  private static final int LONGEST = 40;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;

  /** Times a word of high bits, it has those eight bits in its highest byte. */
  private static final long GATHER = 0x0002040810204081L;

  /** Secret, so that no page can be written to collide. It has no effect on the result. */
  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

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
    return of(Utf8.of(text));
  }

  static List<String> of(Utf8 text) {
    byte[] bytes = text.toByteArray(Long.BYTES);
    Terms found = new Terms(text.length());
    // Runs start and end by turns. The zeros after the text end the last one.
    int start = -1;
    for (int block = 0; block <= text.length(); block += Long.SIZE) {
      long marks = lowerAndMark(bytes, block, Math.min(block + Long.SIZE, text.length()));
      long edges = marks ^ ((marks << 1) | (start < 0 ? 0 : 1));
      for (; edges != 0; edges &= edges - 1) {
        int edge = block + Long.numberOfTrailingZeros(edges);
        if (start >= 0) {
          found.add(bytes, start, edge - start);
        }
        start = start < 0 ? edge : -1;
      }
    }
    return found.terms;
  }

  @SuppressWarnings("deprecation") // For ASCII this constructor is right, and the quickest.
  private void add(byte[] bytes, int start, int size) {
    long number = (long) WORDS.get(bytes, start) & (-1L >>> (Long.SIZE - Byte.SIZE * size));
    if (size > Long.BYTES || (number & HIGH_BITS) != 0) {
      addRuns(new String(bytes, start, size, UTF_8));
    } else if (size >= SHORTEST && isNew(number)) {
      terms.add(new String(bytes, 0, start, size));
    }
  }

  /**
   * Puts the ASCII among up to 64 bytes in lower case. Returns a bit for each byte, which is set
   * unless that is ASCII and neither a letter nor a digit.
   */
  private static long lowerAndMark(byte[] bytes, int from, int to) {
    long marks = 0;
    for (int at = from; at < to; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long letters = between(word | ' ' * ONES, 'a', 'z');
      WORDS.set(bytes, at, word | (letters >>> 2));
      long marked = letters | between(word, '0', '9') | (word & HIGH_BITS);
      marks |= (marked * GATHER >>> (Long.SIZE - Byte.SIZE)) << (at - from);
    }
    return marks;
  }

  /** Returns the high bit of each byte that lies in a range of ASCII. */
  private static long between(long word, char first, char last) {
    long low = word & ~HIGH_BITS;
    return (low + (0x80 - first) * ONES) & ~(low + (0x7F - last) * ONES) & ~word & HIGH_BITS;
  }

  /** Adds the terms of a text in any script. */
  private void addRuns(String text) {
    for (int start = 0, end; start < text.length(); start = end) {
      end = start;
      int codePoints = 0;
      for (int c;
          end < text.length() && Unicode13.isLetterOrDigit(c = text.codePointAt(end));
          codePoints++) {
        end += Character.charCount(c);
      }
      if (codePoints == 0) {
        end = text.offsetByCodePoints(start, 1);
      } else if (codePoints >= SHORTEST && codePoints <= LONGEST) {
        String term = text.substring(start, end).toLowerCase(Locale.ROOT);
        long number = numberOf(term);
        if (number == 0 ? others.add(term) : isNew(number)) {
          terms.add(term);
        }
      }
    }
  }

  /** Returns 0 for a term that is no number. */
  private static long numberOf(String term) {
    long number = 0;
    for (int at = 0; at < term.length(); at++) {
      if (term.charAt(at) >= 0x80 || term.length() > Long.BYTES) {
        return 0;
      }
      number |= (long) term.charAt(at) << Byte.SIZE * at;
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
