package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * The last time that the storage's clock went back, as that of a local disk does when its machine
 * boots with a wrong one. A slow clock dates things too early, so they would seem old once it is
 * put right. Their ages and leases therefore count anew from when it has caught up.
 *
 * @param from the latest time that the clock had shown
 * @param version the last version that it had dated by then
 * @param caughtUp when a clean-up first saw it past {@code from} again, or null
 */
public record ClockSetback(
    Instant from, long version, @JsonInclude(JsonInclude.Include.NON_NULL) Instant caughtUp) {
  static final Duration CLOCKS_MAY_DIFFER = Duration.ofMinutes(1);

  /** Looks at the times of the entries that were written since the last clean-up. */
  public static Optional<ClockSetback> find(StoreLogs logs, RetentionState state, long head) {
    VersionLog versions = logs.versions();
    long last = Math.max(state.done().version(), state.oldestKept());
    Instant swept = versions.writtenAt(last).orElse(Instant.EPOCH);
    ClockSetback found = new ClockSetback(swept, last, null);
    for (long next = versions.after(last); next <= head; next = versions.after(next)) {
      Instant written = versions.writtenAt(next).orElse(found.from);
      if (isWellBefore(written, found.from)) {
        return Optional.of(found);
      }
      found = new ClockSetback(written, next, null);
    }
    // A pin may be all that the slow clock has dated.
    boolean hasSlowPin =
        !state.pins().isEmpty()
            && isWellBefore(logs.retentionState().writtenAt().orElse(swept), swept);
    return hasSlowPin ? Optional.of(found) : Optional.empty();
  }

  /** Returns the time from which the age of a version counts, given its own. */
  public Instant dating(long number, Instant published) {
    return number > version && caughtUp != null && caughtUp.isAfter(published)
        ? caughtUp
        : published;
  }

  private static boolean isWellBefore(Instant time, Instant other) {
    return time.plus(CLOCKS_MAY_DIFFER).isBefore(other);
  }
}
