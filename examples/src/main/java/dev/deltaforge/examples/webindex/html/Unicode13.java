package dev.deltaforge.examples.webindex.html;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Locale;
import java.util.PrimitiveIterator;
import java.util.StringTokenizer;

/** Treats a character that Unicode gained after version 13 as unassigned, as Java 17 does. */
public final class Unicode13 {
  /** The first code point that is unassigned, as it still is. */
  private static final int FIRST_GAP = 0x378;

  private Unicode13() {}

  /** Is loaded only for a character beyond the Latin script. */
  private static final class Assigned {
    static final BitSet ALL = read();

    /** For each char, whether it is a letter or a digit: 1 if so, -1 if not, 0 until it is met. */
    static final byte[] KINDS = new byte[1 << 16];

    /** The file has the start and the exclusive end of each range, in hexadecimal. */
    private static BitSet read() {
      BitSet all = new BitSet();
      try (InputStream in = Unicode13.class.getResourceAsStream("unicode-13.txt")) {
        StringTokenizer bounds = new StringTokenizer(new String(in.readAllBytes(), US_ASCII));
        while (bounds.hasMoreTokens()) {
          int start = Integer.parseInt(bounds.nextToken(), 16);
          all.set(start, Integer.parseInt(bounds.nextToken(), 16));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return all;
    }
  }

  static boolean has(int codePoint) {
    return codePoint < FIRST_GAP || Assigned.ALL.get(codePoint);
  }

  public static boolean isLetterOrDigit(int codePoint) {
    if (codePoint < FIRST_GAP || codePoint > Character.MAX_VALUE) {
      return Character.isLetterOrDigit(codePoint) && has(codePoint);
    } else if (Assigned.KINDS[codePoint] == 0) {
      // Threads may race, as they write the same.
      boolean is = Character.isLetterOrDigit(codePoint) && has(codePoint);
      Assigned.KINDS[codePoint] = (byte) (is ? 1 : -1);
      return is;
    }
    return Assigned.KINDS[codePoint] > 0;
  }

  public static String toLowerCase(String text) {
    String lower = text.toLowerCase(Locale.ROOT);
    if (lower.equals(text) || text.codePoints().allMatch(Unicode13::has)) {
      return lower;
    }
    // The case of a sigma depends on its neighbours, so the text is not cut into pieces.
    int[] masked = text.codePoints().map(c -> has(c) ? c : FIRST_GAP).toArray();
    PrimitiveIterator.OfInt newer = text.codePoints().filter(c -> !has(c)).iterator();
    StringBuilder restored = new StringBuilder();
    for (int c :
        new String(masked, 0, masked.length).toLowerCase(Locale.ROOT).codePoints().toArray()) {
      restored.appendCodePoint(c == FIRST_GAP ? newer.nextInt() : c);
    }
    return restored.toString();
  }
}
