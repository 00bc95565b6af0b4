package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/**
 * Holds a run back while batches keep arriving. A run that started with the first of them would
 * make all the others wait for it, and then for their own.
 *
 * <p>It waits until no server has an upload under way, and no batch has come for an eighth of the
 * last run's time, or less if many are waiting. Limits keep that from taking for ever. After twice
 * that run's time, it waits only for as many batches as had been begun by then, so a steady stream
 * is cut off. And uploads of which none has begun or ended for a run's time are no longer waited
 * for, since a run of their own would cost no more. Uploads that are refused begin and end without
 * adding a batch, so a late run also starts when no batch has come for a run's time, and after half
 * a minute in any case.
 *
 * <p>A run's time is the shorter of the last two, so that one slow run does not delay the next.
 */
final class BatchDebouncer {
  /** A longer run counts as this long. */
  private static final Duration LONGEST_RUN = Duration.ofSeconds(8);

  /** How long a leader that has not timed a run yet waits for slow uploads. */
  private static final Duration FIRST_UPLOAD_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  private static final int MANY_BATCHES = 8;

  /** Long enough to hear of an upload that has begun in another process. */
  private static final Duration SHORT_PAUSE = Duration.ofMillis(25);

  private Duration run = Duration.ZERO;
  private Duration lastRun;
  private Duration uploadTimeout = FIRST_UPLOAD_TIMEOUT;
  private long waiting;
  private Instant first;
  private Instant latest;

  /** How many batches the run expects: those that wait, and those that were on their way. */
  private long expected;

  private int underWay;
  private Instant lastMovement = Instant.EPOCH;

  /** How many of the uploads under way are not waited for. */
  private int stalled;

  /** Returns whether to run now, given how many batches wait and how many uploads are under way. */
  boolean shouldRun(Instant now, long pending, int uploads) {
    int coming = coming(now, pending, uploads);
    if (pending != waiting) {
      first = waiting == 0 ? now : first;
      latest = now;
    }
    boolean isLate = waiting > 0 && hasPassed(run.multipliedBy(2), first, now);
    if (!isLate) {
      // No server counts an upload that is on its way from one to another.
      expected = Math.max(waiting == 0 ? 0 : expected, pending + coming);
    }
    waiting = pending;
    if (waiting == 0) {
      return false;
    }
    if (!isLate) {
      return coming == 0 && isQuiet(now);
    }
    return coming == 0
        || pending >= expected
        || hasPassed(uploadTimeout, latest, now)
        || hasPassed(LONGEST_WAIT, first, now);
  }

  /**
   * Returns whether only a batch or an upload can change what {@link #shouldRun} says, and the
   * passing of time cannot.
   */
  boolean isIdle() {
    return waiting == 0 && underWay == stalled;
  }

  Duration nextCheck(Duration usual) {
    Duration soon = pause().dividedBy(4);
    return waiting > 0 && !soon.isZero() && soon.compareTo(usual) < 0 ? soon : usual;
  }

  void runTook(Duration took) {
    // A big build says nothing of the small run after it.
    Duration unknown = took.compareTo(LONGEST_RUN) < 0 ? took : FIRST_UPLOAD_TIMEOUT;
    run = Collections.min(List.of(took, lastRun == null ? unknown : lastRun, LONGEST_RUN));
    lastRun = took;
    uploadTimeout = run;
    waiting = 0;
  }

  /** Returns how many uploads are worth waiting for. */
  private int coming(Instant now, long pending, int uploads) {
    if (uploads != underWay || pending != waiting) {
      lastMovement = now;
      underWay = uploads;
      // If one of the stalled uploads has ended, then the others may be about to.
      stalled = uploads < stalled ? 0 : stalled;
    } else if (hasPassed(uploadTimeout, lastMovement, now)) {
      stalled = uploads;
    }
    return uploads - stalled;
  }

  private boolean isQuiet(Instant now) {
    return hasPassed(pause(), latest, now);
  }

  /** A pause delays every waiting batch for the sake of the next, so many batches shorten it. */
  private Duration pause() {
    Duration usual = run.dividedBy(8);
    if (waiting <= MANY_BATCHES || usual.compareTo(SHORT_PAUSE) <= 0) {
      return usual;
    }
    return Collections.max(
        List.of(SHORT_PAUSE, usual.multipliedBy(MANY_BATCHES).dividedBy(waiting)));
  }

  /** A clock that was set back ends a wait, as one that was set forward does. */
  private static boolean hasPassed(Duration wait, Instant since, Instant now) {
    return Duration.between(since, now).abs().compareTo(wait) >= 0;
  }
}
