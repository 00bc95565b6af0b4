package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.time.Instant;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Decides when a run that nobody asked for is due. It reads no clock, and is for one thread.
 *
 * <p>A time that it was given may lie far ahead, if a clock was wrong. It still waits for no more
 * than one period, or one back-off.
 */
final class RunTrigger {
  private static final Duration FIRST_BACK_OFF = Duration.ofMillis(500);
  private static final Duration LONGEST_BACK_OFF = Duration.ofSeconds(30);

  /** The schedule "now" has no period, and a failure may be fixed without a batch: by a deploy. */
  private static final Duration LONGEST_HOLD = Duration.ofMinutes(10);

  /** The clock may be set forward meanwhile. It also bounds the harm of a lost notification. */
  static final Duration LONGEST_SLEEP = Duration.ofSeconds(30);

  private final Schedule schedule;
  private final IntSupplier uploads;
  private final BatchDebouncer debouncer = new BatchDebouncer();
  private Instant nextTick;
  private Instant retry;
  private Instant postponedSince;
  private boolean isHeld;

  /** While runs are held back, how many batches were pending when that began; otherwise -1. */
  private long pendingWhenPostponed = -1;

  /** The first period counts from {@code start}. {@code uploads} counts those under way. */
  RunTrigger(Schedule schedule, Instant start, IntSupplier uploads) {
    this.uploads = uploads;
    this.schedule = schedule;
    nextTick = schedule.period().map(start::plus).orElse(Instant.MAX);
  }

  /** Asks {@code pending} only if its answer matters. */
  boolean isDue(Instant now, LongSupplier pending) {
    nextTick = schedule.period().map(now::plus).filter(nextTick::isAfter).orElse(nextTick);
    if (pendingWhenPostponed >= 0) {
      boolean waitsForBatch = (retry != null && !isHeld) || schedule.equals(Schedule.NOW);
      boolean overdue =
          retry != null
              && schedule.equals(Schedule.NOW)
              && Duration.between(postponedSince, now).abs().compareTo(LONGEST_HOLD) >= 0;
      if (!overdue
          && now.isBefore(nextTick)
          && !(waitsForBatch && pending.getAsLong() != pendingWhenPostponed)) {
        return false;
      }
      pendingWhenPostponed = -1;
    }
    if (retry != null && !schedule.equals(Schedule.OFF)) {
      return !now.isBefore(retry) || retry.isAfter(now.plus(LONGEST_BACK_OFF));
    }
    if (now.isBefore(nextTick)) {
      // In this order, an upload that ends meanwhile is counted twice, and not missed.
      int underWay = uploads.getAsInt();
      return schedule.equals(Schedule.NOW)
          && debouncer.shouldRun(now, pending.getAsLong(), underWay);
    }
    // Ticks that were missed are not made up for, and later ones stay aligned to the period.
    Duration period = schedule.period().orElseThrow();
    long missed = Duration.between(nextTick, now).dividedBy(period);
    nextTick = nextTick.plus(period.multipliedBy(missed + 1));
    return true;
  }

  /**
   * Returns how long to wait before asking again. That is {@code usual} if a batch can make a run
   * due, unless the caller {@code watchesBatches} that other processes accept, and none is waiting.
   */
  Duration nextCheck(Instant now, Duration usual, boolean watchesBatches) {
    if (retry != null
        || (schedule.equals(Schedule.NOW) && !(watchesBatches && debouncer.isIdle()))) {
      return debouncer.nextCheck(usual);
    }
    return nextTick.isBefore(now.plus(LONGEST_SLEEP))
        ? Duration.between(now, nextTick)
        : LONGEST_SLEEP;
  }

  /** A run that had no batches to publish says nothing about how long the next one will take. */
  void succeeded(Duration took, long batches) {
    if (batches > 0) {
      debouncer.runTook(took);
    }
    isHeld = false;
    retry = null;
    pendingWhenPostponed = -1;
  }

  /** Retries a run that failed at once, since a new job may be the remedy. */
  void retryAtOnce(Instant now) {
    if (retry != null) {
      retry = now;
      pendingWhenPostponed = -1;
    }
  }

  /** Starts no run before the next period; or on the schedule "now", before the next batch. */
  void cancelled(Instant now, long pending) {
    retry = null;
    postpone(now, pending);
  }

  /** Puts off the retry of a failure until the next period, or until another batch has come. */
  void postpone(Instant now, long pending) {
    pendingWhenPostponed = pending;
    postponedSince = now;
    nextTick = nextTick.isAfter(now) ? nextTick : schedule.period().map(now::plus).orElseThrow();
  }

  /**
   * As {@link #postpone}, after a failed check. Batches then start no run before the next period.
   */
  void held(Instant now, long pending) {
    isHeld = true;
    postpone(now, pending);
  }

  /** Makes a run due, whichever process's run was held. */
  void approved(Instant now) {
    if (!schedule.equals(Schedule.OFF)) {
      retry = now;
      pendingWhenPostponed = -1;
    }
  }

  void failed(Instant now, int attempts) {
    isHeld = false;
    pendingWhenPostponed = -1;
    Duration backOff = FIRST_BACK_OFF.multipliedBy(1L << Math.min(attempts - 1, 16));
    retry = now.plus(backOff.compareTo(LONGEST_BACK_OFF) < 0 ? backOff : LONGEST_BACK_OFF);
  }
}
