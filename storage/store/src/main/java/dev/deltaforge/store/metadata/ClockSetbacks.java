package dev.deltaforge.store.metadata;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The times from which the storage's clock went back, as that of a local disk does when its machine
 * boots with a wrong one. A slow clock dates things too early, so they would seem old once it is
 * put right. All ages and leases therefore count anew whenever it passes such a time again.
 *
 * @param last the one that was found last. Until a sweep ends, each clean-up finds it again
 * @param ahead those that the clock has not passed yet. A fast clock's may lie years off
 * @param caughtUp when a clean-up last saw it pass one
 */
public record ClockSetbacks(Instant last, List<Instant> ahead, Instant caughtUp) {
  static final ClockSetbacks NONE = new ClockSetbacks(Instant.EPOCH, List.of(), Instant.EPOCH);
  static final Duration CLOCKS_MAY_DIFFER = Duration.ofMinutes(1);
  private static final int MOST_AHEAD = 16;

  /** Looks for one among the times of the entries that were written since the last clean-up. */
  public static Optional<Instant> find(StoreLogs logs, RetentionState state, long head) {
    VersionLog versions = logs.versions();
    long first = Math.max(state.done().version(), state.oldestKept());
    Instant swept = versions.writtenAt(first).orElse(Instant.EPOCH);
    Instant previous = swept;
    for (long next = versions.after(first); next <= head; next = versions.after(next)) {
      Instant written = versions.writtenAt(next).orElse(previous);
      if (isWellBefore(written, previous)) {
        return Optional.of(previous);
      }
      previous = written;
    }
    // A pin may be all that the slow clock has dated.
    boolean hasSlowPin =
        !state.pins().isEmpty()
            && isWellBefore(logs.retentionState().writtenAt().orElse(swept), swept);
    return hasSlowPin ? Optional.of(previous) : Optional.empty();
  }

  /** Returns the last version's time, if both {@code now} and the last pin's are well before it. */
  public static Optional<Instant> behindLastVersion(StoreLogs logs, Instant now) {
    return logs.versions()
        .lastWrittenAt()
        .filter(last -> isWellBefore(now, last))
        .filter(last -> isWellBefore(logs.retentionState().writtenAt().orElse(last), last));
  }

  /** Returns the time from which the age of something counts, given its own. */
  public Instant dating(Instant own) {
    return caughtUp.isAfter(own) ? caughtUp : own;
  }

  ClockSetbacks with(Instant found) {
    List<Instant> more =
        Stream.concat(ahead.stream(), Stream.of(found))
            .sorted(Comparator.reverseOrder())
            .limit(MOST_AHEAD)
            .toList();
    return found.equals(last) ? this : new ClockSetbacks(found, more, caughtUp);
  }

  ClockSetbacks at(Instant now) {
    List<Instant> left = ahead.stream().filter(now::isBefore).toList();
    return left.equals(ahead) ? this : new ClockSetbacks(last, left, now);
  }

  private static boolean isWellBefore(Instant time, Instant other) {
    return time.plus(CLOCKS_MAY_DIFFER).isBefore(other);
  }
}
