package dev.deltaforge.formats.convert;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.OFFSET_SECONDS;
import static java.time.temporal.ChronoField.YEAR;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.netpreserve.jwarc.MessageHeaders;

/** Reads the dates of a web archive, which are in UTC and may have any precision. */
final class WarcDates {
  private static final List<DateTimeFormatter> SPELLINGS =
      List.of(
          DateTimeFormatter.ISO_OFFSET_DATE_TIME,
          inUtc(
              new DateTimeFormatterBuilder()
                  .appendValue(YEAR, 4)
                  .appendPattern("[-MM[-dd[['T'][ ]")
                  .append(DateTimeFormatter.ISO_LOCAL_TIME)
                  .appendPattern("[ ][XXX][X]]]]")),
          inUtc(new DateTimeFormatterBuilder().appendPattern("uuuuMMddHHmmss")),
          DateTimeFormatter.RFC_1123_DATE_TIME);

  private WarcDates() {}

  private static DateTimeFormatter inUtc(DateTimeFormatterBuilder spelling) {
    return spelling
        .parseDefaulting(MONTH_OF_YEAR, 1)
        .parseDefaulting(DAY_OF_MONTH, 1)
        .parseDefaulting(HOUR_OF_DAY, 0)
        .parseDefaulting(OFFSET_SECONDS, 0)
        .toFormatter(Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** Returns nothing if the header is missing, or in no such spelling. */
  static Optional<Instant> timeIn(MessageHeaders warc, String header) {
    for (DateTimeFormatter spelling : SPELLINGS) {
      try {
        return warc.first(header).map(text -> OffsetDateTime.parse(text, spelling).toInstant());
      } catch (DateTimeParseException otherSpelling) {
        continue;
      }
    }
    return Optional.empty();
  }

  /** Returns whether a fetch has a date that cannot be read. Without it, the fetch would win. */
  static boolean isGarbledIn(MessageHeaders warc) {
    return !warc.first("WARC-Date").orElse("").isBlank() && timeIn(warc, "WARC-Date").isEmpty();
  }
}
