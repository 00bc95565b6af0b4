package dev.deltaforge.store.text;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/**
 * Parses the usual spelling of a time, such as {@code 2027-01-31T09:30:00.5+01:00}. The JDK's
 * parser takes longer over it than all else that is done to accept a short line.
 */
final class UsualTimes {
  private static final String PATTERN = "0000-00-00T00:00:00";
  private static final int MOST_DECIMALS = 9;

  private UsualTimes() {}

  /** Returns null for any other text, which the JDK's parser is to judge. */
  static Instant parse(String text) {
    int at = PATTERN.length();
    if (text.length() <= at || !matches(text, 0, PATTERN)) {
      return null;
    }
    int nanos = 0;
    if (matches(text, at, ".0")) {
      at++;
      for (int i = 0; i < MOST_DECIMALS; i++) {
        nanos = 10 * nanos + (matches(text, at, "0") ? text.charAt(at++) - '0' : 0);
      }
    }
    int left = text.length() - at;
    if (left != 1 && !(left == 6 && matches(text, at + 1, "00:00"))) {
      return null;
    }
    try {
      int year = 100 * twoDigits(text, 0) + twoDigits(text, 2);
      return LocalDate.of(year, twoDigits(text, 5), twoDigits(text, 8))
          .atTime(twoDigits(text, 11), twoDigits(text, 14), twoDigits(text, 17), nanos)
          .toInstant(ZoneOffset.of(text.substring(at)));
    } catch (DateTimeException unusual) {
      return null;
    }
  }

  /** In the pattern, 0 stands for any digit. */
  private static boolean matches(String text, int from, String pattern) {
    boolean fits = from + pattern.length() <= text.length();
    for (int i = 0; fits && i < pattern.length(); i++) {
      char given = text.charAt(from + i);
      fits = pattern.charAt(i) == '0' ? given >= '0' && given <= '9' : given == pattern.charAt(i);
    }
    return fits;
  }

  private static int twoDigits(String text, int from) {
    return 10 * (text.charAt(from) - '0') + text.charAt(from + 1) - '0';
  }
}
