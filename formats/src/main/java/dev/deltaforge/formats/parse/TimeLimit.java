package dev.deltaforge.formats.parse;

import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.formats.json.BadLineException;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Refuses a time far in the future, which would keep every true line of its key out until it came.
 * A second clock must agree, since a producer may drop what is refused. Thread-safe.
 */
public final class TimeLimit {

  private final Supplier<Optional<Instant>> secondClock;
  private volatile Instant latest = Instant.now().plus(Stamp.MOST_AHEAD);

  /** Asks the second clock only about a time that it would otherwise refuse. */
  public TimeLimit(Supplier<Optional<Instant>> secondClock) {
    this.secondClock = secondClock;
  }

  void check(Stamp stamp) {
    if (stamp.isTime() && stamp.time().isAfter(latest)) {
      latest =
          secondClock
              .get()
              .map(now -> now.plus(Stamp.MOST_AHEAD))
              .filter(limit -> !stamp.time().isAfter(limit))
              .orElseThrow(
                  () ->
                      new BadLineException(
                          "has the time %s, %s, and would keep out its key's later changes"
                              .formatted(stamp, BatchRefusedException.AHEAD)));
    }
  }
}
