package dev.deltaforge.lifecycle.check;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The largest size that a table had in each hour of the last day. Part of the store's format.
 *
 * @param byHour rows, by the hours since 1970
 */
record RecentSizes(Map<Long, Long> byHour) {
  static final RecentSizes NONE = new RecentSizes(Map.of());

  private static final long HOURS = 24;

  /** Adds a size that the table has had until now, and forgets those of over a day ago. */
  RecentSizes with(long rows, Instant now) {
    long hour = Duration.between(Instant.EPOCH, now).toHours();
    Map<Long, Long> recent = new HashMap<>(Map.of(hour, rows));
    byHour.forEach(
        (then, size) -> {
          if (then >= hour - HOURS) {
            // A clock that was ahead must not keep a size for more than a day from now.
            recent.merge(Math.min(then, hour), size, Math::max);
          }
        });
    return new RecentSizes(recent);
  }

  long largest() {
    return Collections.max(byHour.values());
  }
}
