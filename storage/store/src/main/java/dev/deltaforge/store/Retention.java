package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.time.Duration;

/**
 * Which versions clean-up keeps, besides the pinned. A version stays if either rule says so.
 *
 * @param versions so many of the newest
 * @param age and every version that was the newest at some moment within this time
 */
public record Retention(int versions, Duration age) {
  public Retention {
    if (versions < 1) {
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, "At least one version must be kept.");
    }
  }
}
