package dev.deltaforge.cli.terminal;

import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.stream.Collectors;

/** Numbers as a person would say them. */
public final class Words {
  private static final String[] BYTE_UNITS = {"B", "kB", "MB", "GB", "TB", "PB"};

  private Words() {}

  public static String number(long value) {
    return String.format(Locale.ROOT, "%,d", value);
  }

  /** Returns "1 batch" or "1,200 batches". */
  public static String count(long value, String noun) {
    return number(value) + " " + noun + (value == 1 ? "" : noun.endsWith("ch") ? "es" : "s");
  }

  public static String bytes(long value) {
    double scaled = value;
    int unit = 0;
    for (; scaled >= 1000 && unit < BYTE_UNITS.length - 1; unit++) {
      scaled /= 1000;
    }
    return String.format(
        Locale.ROOT, unit == 0 || scaled >= 100 ? "%.0f %s" : "%.1f %s", scaled, BYTE_UNITS[unit]);
  }

  public static String seconds(double value) {
    if (value < 100) {
      return String.format(Locale.ROOT, value < 10 ? "%.2f s" : "%.1f s", value);
    }
    long whole = Math.round(value);
    return whole < 3600
        ? whole / 60 + " min " + whole % 60 + " s"
        : whole / 3600 + " h " + whole / 60 % 60 + " min";
  }

  /** Returns "5 minutes ago". */
  public static String ago(Instant then, Instant now) {
    Duration age = Duration.between(then, now);
    if (age.toSeconds() < 120) {
      return count(Math.max(0, age.toSeconds()), "second") + " ago";
    }
    if (age.toMinutes() < 120) {
      return age.toMinutes() + " minutes ago";
    }
    return age.toHours() < 48 ? age.toHours() + " hours ago" : age.toDays() + " days ago";
  }

  /** Makes text from outside safe to show on one line: no control character reaches a terminal. */
  public static String sanitize(String text) {
    return text.replaceAll("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]", "\uFFFD");
  }

  /** Returns each line of a text from outside, sanitized, indented and ended. */
  public static String indented(String text) {
    return text.lines().map(line -> "  " + sanitize(line) + "\n").collect(Collectors.joining());
  }

  /** Returns at most {@code width} characters, the last an ellipsis if any were cut. */
  public static String cut(String text, int width) {
    return text.codePointCount(0, text.length()) <= width
        ? text
        : text.substring(0, text.offsetByCodePoints(0, width - 1)) + "…";
  }
}
