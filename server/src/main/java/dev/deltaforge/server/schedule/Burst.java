package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.time.Instant;

/**
 * Holds a run back while batches keep arriving. A run that left with the first of them would make
 * all the others wait for it, and then for their own. It waits until no batch has come for an
 * eighth of the last run's time, but for no more than twice that run's time in all.
 */
final class Burst {
  /** A longer run counts as this long, since a big build says nothing of the small run after it. */
  private static final Duration LONGEST_RUN = Duration.ofSeconds(8);

  private Duration run = Duration.ZERO;
  private long waiting;
  private Instant first;
  private Instant latest;

  /** Returns whether to run now, given how many batches wait. */
  boolean isOver(Instant now, long pending) {
    if (pending != waiting) {
      first = waiting == 0 ? now : first;
      latest = now;
      waiting = pending;
    }
    // A clock that was set back ends the wait, as one that was set forward does.
    return waiting > 0
        && (Duration.between(latest, now).abs().compareTo(pause()) >= 0
            || Duration.between(first, now).abs().compareTo(run.multipliedBy(2)) >= 0);
  }

  Duration nextLook(Duration usual) {
    Duration soon = pause().dividedBy(4);
    return waiting > 0 && !soon.isZero() && soon.compareTo(usual) < 0 ? soon : usual;
  }

  void runTook(Duration took) {
    run = took.compareTo(LONGEST_RUN) < 0 ? took : LONGEST_RUN;
    waiting = 0;
  }

  private Duration pause() {
    return run.dividedBy(8);
  }
}
