package dev.deltaforge.formats.json;

import java.math.BigDecimal;

/** Reads the numbers that data frames and spreadsheets write in other ways than JSON does. */
final class Numbers {
  /** From here on, a double cannot hold every whole number. */
  private static final long FIRST_INEXACT = 1L << 53;

  private Numbers() {}

  /** Returns the number that comes next, with or without quotes, for a parser to judge. */
  static String next(JsonScanner in, String kind) {
    if (in.atNumber()) {
      return in.number();
    }
    Encoder.require(in.peek() == '"', kind);
    return unquoted(Encoder.text(in), kind);
  }

  /** Java's parsers also take spaces, other scripts' digits, hexadecimal and suffixes. */
  static String unquoted(String text, String kind) {
    boolean fits = text.length() <= JsonScanner.LONGEST_NUMBER;
    for (int i = 0; fits && i < text.length(); i++) {
      char next = text.charAt(i);
      fits = (next >= '0' && next <= '9') || "+-.eE".indexOf(next) >= 0;
    }
    Encoder.require(fits, kind);
    return text;
  }

  /** Parses a whole number, also as {@code 300.0} or {@code 3e2}. */
  static long whole(String number, String kind) {
    try {
      if (number.indexOf('.') < 0 && number.indexOf('e') < 0 && number.indexOf('E') < 0) {
        return Long.parseLong(number);
      }
      long value = new BigDecimal(number).longValueExact();
      if (value >= FIRST_INEXACT || value <= -FIRST_INEXACT) {
        throw new TypeMismatchException(
            "is a floating-point number so large that it may have lost digits. Write it as an integer");
      }
      return value;
    } catch (NumberFormatException | ArithmeticException e) {
      throw new TypeMismatchException("is not " + kind);
    }
  }
}
