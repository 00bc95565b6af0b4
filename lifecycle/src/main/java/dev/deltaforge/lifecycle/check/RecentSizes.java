package dev.deltaforge.lifecycle.check;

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
 * <p>For a day after the clock has gone back, the sizes also keep the dates that they had before,
 * in case it leaps forward again. A note's record can gain no field, so those are in the same map.
 *
 * @param byHour rows, by the hours since 1970. The earlier dates are negated
 */
record RecentSizes(Map<Long, Long> byHour) {
  static final RecentSizes NONE = new RecentSizes(Map.of());

  private static final long HOURS = 24;

  /** Sizes that no longer count are kept too, in case it is the clock that has run ahead. */
  private static final int MOST_KEPT = 7 * 24;

  /** The key whose value is no size, but the hour to which the clock went back. */
  private static final long WENT_BACK_TO = Long.MIN_VALUE;

  /** Adds a size that the table has had until now. */
  RecentSizes with(long rows, Instant now) {
    long hour = Duration.between(Instant.EPOCH, now).toHours();
    NavigableMap<Long, Long> all = new TreeMap<>(Map.of(hour, rows));
    // A clock that was ahead must not keep a size for more than a day from now.
    sizes().forEach((then, size) -> all.merge(Math.min(then, hour), size, Math::max));
    NavigableMap<Long, Long> earlier = asDatedBefore();
    earlier.headMap(hour + 1).forEach((then, size) -> all.merge(then, size, Math::max));
    Map<Long, Long> kept = new HashMap<>();
    long largestSince = -1;
    for (Map.Entry<Long, Long> size : all.descendingMap().entrySet()) {
      if (size.getValue() > largestSince && kept.size() < MOST_KEPT) {
        largestSince = size.getValue();
        kept.put(size.getKey(), largestSince);
      }
    }
    long wentBackTo = byHour.getOrDefault(WENT_BACK_TO, hour);
    if (earlier.higherKey(hour) != null && hour <= wentBackTo + HOURS) {
      earlier.merge(earlier.lastKey(), rows, Math::max);
      earlier.tailMap(1L).forEach((then, size) -> kept.put(-then, size));
      kept.put(WENT_BACK_TO, wentBackTo);
    }
    return new RecentSizes(kept);
  }

  /** Returns the largest size in the day before the last one was added. */
  long largest() {
    NavigableMap<Long, Long> sizes = sizes();
    return Collections.max(sizes.tailMap(sizes.lastKey() - HOURS).values());
  }

  private NavigableMap<Long, Long> sizes() {
    return new TreeMap<>(byHour).tailMap(0L, /* inclusive= */ true);
  }

  private NavigableMap<Long, Long> asDatedBefore() {
    NavigableMap<Long, Long> earlier = new TreeMap<>();
    new TreeMap<>(byHour)
        .subMap(WENT_BACK_TO + 1, 0L)
        .forEach((negated, size) -> earlier.put(-negated, size));
    return earlier.isEmpty() ? sizes() : earlier;
  }
}
