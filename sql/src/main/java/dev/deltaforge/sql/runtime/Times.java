package dev.deltaforge.sql.runtime;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.util.Locale;

/** SQL's functions of dates and times, all in UTC. */
public final class Times {
  private Times() {}

  public static OffsetDateTime utc(Instant time) {
    return time.atOffset(ZoneOffset.UTC);
  }

  /** Takes a date, a date and time, or those and an offset. */
  public static Instant parse(String text) {
    String iso = text.strip().replace(' ', 'T');
    if (!iso.contains("T")) {
      return LocalDate.parse(iso).atStartOfDay().toInstant(ZoneOffset.UTC);
    }
    return iso.matches(".*T.*[-+Z].*")
        ? OffsetDateTime.parse(iso).toInstant()
        : LocalDateTime.parse(iso).toInstant(ZoneOffset.UTC);
  }

  public static String show(Instant time) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(utc(time)).replace('T', ' ');
  }

  public static long extract(String field, Instant instant) {
    OffsetDateTime time = utc(instant);
    return switch (field) {
      case "YEAR" -> time.getYear();

      case "QUARTER" -> time.get(IsoFields.QUARTER_OF_YEAR);
      case "MONTH" -> time.getMonthValue();
      case "WEEK" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "DAY" -> time.getDayOfMonth();
      case "DOY" -> time.getDayOfYear();
      case "ISODOW" -> time.getDayOfWeek().getValue();
      case "HOUR" -> time.getHour();
      case "MINUTE" -> time.getMinute();
      case "SECOND" -> time.getSecond();
      default -> throw new IllegalArgumentException(field);
    };
  }

  public static BigDecimal epoch(Instant time) {
    return BigDecimal.valueOf(time.getNano(), 9).add(BigDecimal.valueOf(time.getEpochSecond()));
  }

  public static Instant truncate(String unit, Instant instant) {
    OffsetDateTime day = utc(instant).truncatedTo(ChronoUnit.DAYS);
    return switch (unit.toUpperCase(Locale.ROOT)) {
      case "YEAR" -> day.withDayOfYear(1).toInstant();
      case "QUARTER" -> day.with(IsoFields.DAY_OF_QUARTER, 1).toInstant();
      case "MONTH" -> day.withDayOfMonth(1).toInstant();
      case "WEEK" -> day.with(DayOfWeek.MONDAY).toInstant();
      default -> instant.truncatedTo(unitOf(unit));
    };
  }

  /** Returns how many whole units pass. */
  public static long between(String unit, Instant from, Instant to) {
    return unitOf(unit).between(utc(from), utc(to));
  }

  private static TemporalUnit unitOf(String name) {
    return ChronoUnit.valueOf(name.toUpperCase(Locale.ROOT) + "S");
  }
}
