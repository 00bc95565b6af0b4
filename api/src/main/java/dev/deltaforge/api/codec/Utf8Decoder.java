package dev.deltaforge.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/**
 * Decodes long texts that are mostly ASCII, with the same result as {@code new String}. For one
 * thread.
 *
 * <p>Java 17 decodes a text one byte at a time if even one character is not ASCII. This class
 * widens all bytes at once, and then repairs only the characters that had several.
 */
final class Utf8Decoder {
  static final int SHORTEST = 256;

  /** Longer texts are left to the JDK, so that the buffer stays small. */
  static final int LONGEST = 1 << 20;

  private static final int SAMPLES = 16;
  private static final int MALFORMED = -1;

  /** The least code point that needs so many bytes. */
  private static final int[] LEAST = {0, 0, 0x80, 0x800, 0x10000};

  private final CharsetDecoder widener = ISO_8859_1.newDecoder();
  private char[] chars = {};

  String decode(byte[] bytes, int from, int to) {
    int at = Bytes.indexOfNonAscii(bytes, from, to);
    if (at == to) {
      return new String(bytes, from, to - from, ISO_8859_1);
    }
    if (!isMostlyAscii(bytes, from, to)) {
      return new String(bytes, from, to - from, UTF_8);
    }
    if (chars.length < to - from) {
      chars = new char[Math.max(to - from, Math.min(2 * chars.length, LONGEST))];
    }
    widener.reset().decode(ByteBuffer.wrap(bytes, from, to - from), CharBuffer.wrap(chars), true);
    // Invariant: the first `length` characters are final, and those from `at` on are untouched.
    int length = at - from;
    while (at < to) {
      if (bytes[at] >= 0) {
        int end = Bytes.indexOfNonAscii(bytes, at, to);
        System.arraycopy(chars, at - from, chars, length, end - at);
        length += end - at;
        at = end;
      } else {
        int size = Integer.numberOfLeadingZeros(~bytes[at] << 24);
        int codePoint = size <= to - at ? codePointAt(bytes, at, size) : MALFORMED;
        if (codePoint == MALFORMED) {
          return new String(bytes, from, to - from, UTF_8);
        }
        length += Character.toChars(codePoint, chars, length);
        at += size;
      }
    }
    return new String(chars, 0, length);
  }

  /** Guesses from a sample. The JDK is faster on other texts, such as Russian or Chinese prose. */
  private static boolean isMostlyAscii(byte[] bytes, int from, int to) {
    int step = (to - from) / SAMPLES;
    int others = 0;
    for (int i = 0; i < SAMPLES; i++) {
      others += bytes[from + i * step] >>> 31;
    }
    return others <= SAMPLES / 2;
  }

  private static int codePointAt(byte[] bytes, int at, int size) {
    if (size < 2 || size > 4) {
      return MALFORMED;
    }
    int codePoint = bytes[at] & 0x7F >> size;
    for (int i = at + 1; i < at + size; i++) {
      if ((bytes[i] & 0xC0) != 0x80) {
        return MALFORMED;
      }
      codePoint = codePoint << 6 | bytes[i] & 0x3F;
    }
    boolean isSurrogate = size == 3 && Character.isSurrogate((char) codePoint);
    return codePoint < LEAST[size] || codePoint > Character.MAX_CODE_POINT || isSurrogate
        ? MALFORMED
        : codePoint;
  }
}
