package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a length of time as people write it on a command line. */
public final class Durations {
  private static final Pattern SYNTAX = Pattern.compile("([1-9]\\d{0,4})(ms|s|m|h|d)");
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "ms", ChronoUnit.MILLIS,
          "s", ChronoUnit.SECONDS,
          "m", ChronoUnit.MINUTES,
          "h", ChronoUnit.HOURS,
          "d", ChronoUnit.DAYS);

  private Durations() {}

  /** Reads a text such as {@code 45s}, {@code 30m} or {@code 7d}, unless it is something else. */
  public static Optional<Duration> parse(String text) {
    return Optional.of(SYNTAX.matcher(text))
        .filter(Matcher::matches)
        .map(parts -> Duration.of(Long.parseLong(parts.group(1)), UNITS.get(parts.group(2))));
  }
}
