package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Utf8Validator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Checks and unescapes JSON strings, eight bytes at a time. Nearly all input passes here. */
final class JsonStrings {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final int REPLACEMENT = 0xFFFD;

  /** What a backslash makes of the byte after it, or 0. */
  private static final byte[] SHORT_ESCAPES = new byte[256];

  static {
    String written = "\"\\/ntrbf";
    for (int i = 0; i < written.length(); i++) {
      SHORT_ESCAPES[written.charAt(i)] = (byte) "\"\\/\n\t\r\b\f".charAt(i);
    }
  }

  private JsonStrings() {}

  /**
   * Reads from just inside a string, and returns the position after it. Appends what {@link
   * RowWriter#writeString} would, unless {@code out} is null.
   */
  static int read(byte[] bytes, int from, RowWriter out) {
    for (int start = from; ; ) {
      start = out == null ? start : copyUsual(bytes, start, out);
      int at = endOfLiteral(bytes, start);
      if (out != null) {
        if (at - start > RecordReader.LARGEST_RECORD - out.length()) {
          throw RecordReader.tooLarge();
        }
        out.writeBytes(bytes, start, at);
      }
      if (bytes[at] == '\\') {
        start = unescape(bytes, at + 1, out);
      } else if (bytes[at] == '"') {
        write(0, out);
        return at + 1;
      } else {
        throw new BadLineException(
            bytes[at] == '\n'
                ? "is not JSON: it ends inside a string"
                : "is not JSON: a string holds the unescaped byte 0x%02X".formatted(bytes[at]));
      }
    }
  }

  /**
   * From just inside a string, returns the position after the first quote that follows no
   * backslash, or {@code from} if there is none. It checks nothing, and unlike {@link #read} takes
   * no branch at an escape. It is wrong if the string ends in a backslash.
   */
  static int guessEnd(byte[] bytes, int from) {
    for (int at = from; at < bytes.length - (Long.BYTES - 1); at += Long.BYTES) {
      long others = flagNonZero((long) LONGS.get(bytes, at) ^ '"' * ONES);
      long unescaped = flagNonZero((long) LONGS.get(bytes, at - 1) ^ '\\' * ONES);
      long ends = ~others & unescaped & ONES << 7;
      if (ends != 0) {
        return at + Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1;
      }
    }
    return from;
  }

  /** Sets the high bit of exactly those bytes that are not 0. */
  private static long flagNonZero(long word) {
    return ((word & 0x7F * ONES) + 0x7F * ONES) | word;
  }

  /** Takes valid JSON, in which a backslash occurs only in a string. */
  static boolean hasUnpairedSurrogate(byte[] bytes, int from, int to) {
    boolean wantsLow = false;
    for (int at = from; at < to; ) {
      boolean isUnicode = bytes[at] == '\\' && bytes[at + 1] == 'u';
      char unit = isUnicode ? hex(bytes, at + 2) : ' ';
      if (Character.isLowSurrogate(unit) != wantsLow) {
        return true;
      }
      wantsLow = Character.isHighSurrogate(unit);
      at += isUnicode ? 6 : bytes[at] == '\\' ? 2 : 1;
    }
    return false;
  }

  /** Copies ASCII and short escapes for as long as {@code out} need not grow, and says how far. */
  private static int copyUsual(byte[] bytes, int from, RowWriter out) {
    byte[] into = out.bytes();
    int room = Math.min(into.length, RecordReader.LARGEST_RECORD) - Long.BYTES;
    int length = out.length();
    int at = from;
    while (length < room) {
      long word = (long) LONGS.get(bytes, at);
      LONGS.set(into, length, word);
      long flags = flagSpecial(word);
      if (flags == 0) {
        at += Long.BYTES;
        length += Long.BYTES;
        continue;
      }
      int literal = Long.numberOfTrailingZeros(flags) / Byte.SIZE;
      at += literal;
      length += literal;
      byte meant = bytes[at] == '\\' ? SHORT_ESCAPES[bytes[at + 1] & 0xFF] : 0;
      if (meant == 0) {
        break;
      }
      into[length++] = meant;
      at += 2;
    }
    out.truncate(length);
    return at;
  }

  /** A borrow can flag a byte falsely, but only after one that is flagged rightly. */
  private static long flagSpecial(long word) {
    return (word | word - ' ' * ONES | (word ^ '"' * ONES) - ONES | (word ^ '\\' * ONES) - ONES)
        & ONES << 7;
  }

  /** Passes valid UTF-8 up to a quote, a backslash or a control character. */
  private static int endOfLiteral(byte[] bytes, int from) {
    for (int at = from; ; ) {
      long flags = flagSpecial((long) LONGS.get(bytes, at));
      if (flags == 0) {
        at += Long.BYTES;
        continue;
      }
      at += Long.numberOfTrailingZeros(flags) / Byte.SIZE;
      if (bytes[at] >= 0) {
        return at;
      }
      while (bytes[at] < 0) {
        int length = Utf8Validator.sequenceLength(bytes, at);
        if (length == 0) {
          throw new BadLineException("is not valid UTF-8");
        }
        at += length;
      }
    }
  }

  private static int unescape(byte[] bytes, int at, RowWriter out) {
    if (bytes[at] == 'u') {
      return unescapeUnicode(bytes, at + 1, out);
    }
    byte meant = SHORT_ESCAPES[bytes[at] & 0xFF];
    if (meant == 0) {
      throw badEscape();
    }
    write(meant, out);
    return at + 1;
  }

  private static int unescapeUnicode(byte[] bytes, int at, RowWriter out) {
    char unit = hex(bytes, at);
    if (Character.isHighSurrogate(unit) && bytes[at + 4] == '\\' && bytes[at + 5] == 'u') {
      char low = hex(bytes, at + 6);
      if (Character.isLowSurrogate(low)) {
        writeCodePoint(Character.toCodePoint(unit, low), out);
        return at + 10;
      }
    }
    writeCodePoint(Character.isSurrogate(unit) ? REPLACEMENT : unit, out);
    return at + 4;
  }

  private static char hex(byte[] bytes, int from) {
    int value = 0;
    for (int at = from; at < from + 4; at++) {
      if (!HexFormat.isHexDigit(bytes[at])) {
        throw badEscape();
      }
      value = value << 4 | HexFormat.fromHexDigit(bytes[at]);
    }
    return (char) value;
  }

  private static void writeCodePoint(int codePoint, RowWriter out) {
    if (codePoint <= 1) {
      write(1, out);
      write(codePoint + 1, out);
    } else if (codePoint < 0x80) {
      write(codePoint, out);
    } else {
      int more = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
      write(0xFF80 >> more | codePoint >> 6 * more, out);
      while (--more >= 0) {
        write(0x80 | (codePoint >> 6 * more & 0x3F), out);
      }
    }
  }

  private static void write(int value, RowWriter out) {
    if (out != null) {
      out.writeByte(value);
    }
  }

  private static BadLineException badEscape() {
    return new BadLineException("is not JSON: a string holds a bad escape");
  }
}
