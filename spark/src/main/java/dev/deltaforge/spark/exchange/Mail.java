package dev.deltaforge.spark.exchange;

import java.util.List;

/**
 * What one stage sent to another in one tray.
 *
 * @param offset the partition of {@code output} that has lane 0
 * @param traffic of each sender
 */
record Mail(Output output, int offset, List<Traffic> traffic) {
  /** Returns whether the driver has a copy of it all, so that nobody need read the shuffle. */
  boolean isWithDriver() {
    return traffic.stream().allMatch(sent -> sent.parcels != null);
  }

  /** Returns how many pieces a direct exchange would fetch: one for each sender and lane. */
  long pieces() {
    return traffic.stream().mapToLong(sent -> sent.lanes).sum();
  }

  long bytes() {
    return traffic.stream().mapToLong(sent -> sent.bytes).sum();
  }
}
