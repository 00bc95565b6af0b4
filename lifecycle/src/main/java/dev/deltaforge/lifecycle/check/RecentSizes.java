package dev.deltaforge.lifecycle.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The largest size that a table had in each hour, if it has been smaller ever since. Part of the
 * store's format.
 *
 * @param byHour rows, by the hours since 1970
 * @param ahead null unless the clock has gone back in the last day
 */
record RecentSizes(Map<Long, Long> byHour, @JsonInclude(JsonInclude.Include.NON_NULL) Ahead ahead) {
  static final RecentSizes NONE = new RecentSizes(Map.of(), null);

  private static final long HOURS = 24;

  /** Sizes that no longer count are kept too, in case it is the clock that has run ahead. */
  private static final int MOST_KEPT = 7 * 24;

  /**
   * The sizes as they are dated if the clock was right before it went back. They count if it leaps
   * forward again, and are dropped once it has run for a day.
   *
   * @param since the hour that it went back to
   */
  record Ahead(long since, Map<Long, Long> byHour) {
    /** Returns null if these dates are no longer needed. */
    Ahead with(long rows, long hour) {
      long last = byHour.keySet().stream().max(Long::compare).orElse(hour);
      Map<Long, Long> all = new HashMap<>(byHour);
      all.merge(last, rows, Math::max);
      return last > hour && hour <= since + HOURS ? new Ahead(since, all) : null;
    }
  }

  /** Adds a size that the table has had until now. */
  RecentSizes with(long rows, Instant now) {
    long hour = Duration.between(Instant.EPOCH, now).toHours();
    NavigableMap<Long, Long> all = new TreeMap<>(Map.of(hour, rows));
    // A clock that was ahead must not keep a size for more than a day from now.
    byHour.forEach((then, size) -> all.merge(Math.min(then, hour), size, Math::max));
    Ahead other = ahead == null ? new Ahead(hour, byHour) : ahead;
    new TreeMap<>(other.byHour)
        .headMap(hour + 1)
        .forEach((then, size) -> all.merge(then, size, Math::max));
    Map<Long, Long> kept = new HashMap<>();
    long largestSince = -1;
    for (Map.Entry<Long, Long> size : all.descendingMap().entrySet()) {
      if (size.getValue() > largestSince && kept.size() < MOST_KEPT) {
        largestSince = size.getValue();
        kept.put(size.getKey(), largestSince);
      }
    }
    return new RecentSizes(kept, other.with(rows, hour));
  }

  /** Returns the largest size in the day before the last one was added. */
  long largest() {
    var sizes = new TreeMap<>(byHour);
    return Collections.max(sizes.tailMap(sizes.lastKey() - HOURS).values());
  }
}
