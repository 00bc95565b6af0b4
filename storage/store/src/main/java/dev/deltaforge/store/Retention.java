package dev.deltaforge.store;

import dev.deltaforge.errors.Usage;
import java.time.Duration;

/**
 * Which versions clean-up keeps, besides the pinned. A version stays if either rule says so.
 *
 * @param versions so many of the newest
 * @param age and every version that was the newest at some moment within this time
 */
public record Retention(int versions, Duration age) {
  public Retention {
    Usage.require(versions >= 1, "At least one version must be kept.");
  }
}
