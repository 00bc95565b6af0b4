package dev.deltaforge.lifecycle.check;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The largest size that a table had in each of the last 25 hours in which it got a version. Part of
 * the store's format.
 *
 * <p>The clock only tells one hour from another, and versions give the order. So a wrong clock can
 * take up places, but cannot make all sizes old.
 *
 * @param byHour rows, by a key whose high half rises with each new hour, and whose low half is the
 *     hours since 1970
 */
record RecentSizes(Map<Long, Long> byHour) {
  static final RecentSizes NONE = new RecentSizes(Map.of());
  private static final int HOURS = 25;

  /** Adds a size that the table has had until now. */
  RecentSizes with(long rows, Instant now) {
    int hour = (int) Duration.between(Instant.EPOCH, now).toHours();
    NavigableMap<Long, Long> sizes = new TreeMap<>(byHour).tailMap(0L, /* inclusive= */ true);
    long place = sizes.isEmpty() ? 0 : (sizes.lastKey() >> Integer.SIZE) + 1;
    long key =
        sizes.keySet().stream()
            .filter(it -> it.intValue() == hour)
            .findAny()
            .orElse(place << Integer.SIZE | Integer.toUnsignedLong(hour));
    sizes.merge(key, rows, Math::max);
    while (sizes.size() > HOURS) {
      sizes.pollFirstEntry();
    }
    return new RecentSizes(Map.copyOf(sizes));
  }

  long largest() {
    return Collections.max(byHour.values());
  }
}
