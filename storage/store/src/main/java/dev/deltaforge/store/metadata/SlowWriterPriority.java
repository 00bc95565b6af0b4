package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Storage;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;

/**
 * Lets a slow writer of the batch log in beside fast ones, which would win every race.
 *
 * <p>A writer that keeps losing leaves a marker until it has won. The others look for that now and
 * then, and wait while it is there. If it stays too long its writer may be dead, so they delete it;
 * a living one makes it again. A very slow writer asks for more time, by a byte in the marker for
 * each second. It then shows that it lives by making and deleting a second file in turn. A tenth of
 * its time is enough for one such call. This decides only who waits, and never what is committed.
 * For one thread at a time.
 */
final class SlowWriterPriority {
  static final String MARKER = "slow-writer";
  static final String PULSE = "slow-writer-pulse";

  private static final int LOSSES_TO_ASK = 12;
  private static final int COMMITS_PER_LOOK = 16;
  private static final long LOOK_NANOS = 20_000_000;
  private static final int USUAL_SECONDS = 5;
  private static final int MOST_EXTRA_SECONDS = 300;

  /** The try under way as the others begin to wait may be lost, and the next may be slower. */
  private static final int TRIES_TO_WAIT_FOR = 3;

  private static final int PULSES_IN_THE_EXTRA_TIME = 10;

  private final Storage storage;
  private final LongConsumer pause;
  private long commits;
  private long losses;
  private Duration lastTry = Duration.ZERO;

  /** Null unless this writer has asked for more time. */
  private ScheduledExecutorService pulse;

  SlowWriterPriority(Storage storage) {
    this(storage, LockSupport::parkNanos);
  }

  SlowWriterPriority(Storage storage, LongConsumer pause) {
    this.pause = pause;
    this.storage = storage;
  }

  void beforeCommit() {
    losses = 0;
    if (++commits % COMMITS_PER_LOOK == 0) {
      giveWay();
    }
  }

  private void giveWay() {
    long start = System.nanoTime();
    boolean hadPulse = false;
    Duration lastPulse = Duration.ZERO;
    OptionalLong asked;
    for (int look = 1; (asked = storage.size(MARKER)).isPresent(); look++) {
      long extra = Math.min(MOST_EXTRA_SECONDS, asked.getAsLong());
      Duration waited = Duration.ofNanos(Math.max(look * LOOK_NANOS, System.nanoTime() - start));
      if (extra > 0 && storage.size(PULSE).isPresent() != hadPulse) {
        hadPulse = !hadPulse;
        lastPulse = waited;
      }
      if (waited.toSeconds() >= USUAL_SECONDS + extra
          || waited.minus(lastPulse).toSeconds()
              >= USUAL_SECONDS + extra / PULSES_IN_THE_EXTRA_TIME) {
        remove();
        return;
      }
      pause.accept(LOOK_NANOS);
    }
  }

  /** Notes a race that was lost, in a try that took so long. One long try may have been a pause. */
  void lost(Duration took) {
    Duration usual = took.compareTo(lastTry) < 0 ? took : lastTry;
    lastTry = took;
    if (++losses >= LOSSES_TO_ASK && storage.stamp(MARKER).isEmpty()) {
      long extra = usual.multipliedBy(TRIES_TO_WAIT_FOR).toSeconds() - USUAL_SECONDS;
      storage.putIfAbsent(MARKER, new byte[(int) Math.max(0, Math.min(MOST_EXTRA_SECONDS, extra))]);
      if (extra > 0 && pulse == null) {
        pulse = Daemons.timer("slow-writer");
        var unused = pulse.scheduleWithFixedDelay(this::beat, 1, 1, TimeUnit.SECONDS);
      }
    }
  }

  /** Any thread may call this. */
  void beat() {
    try {
      if (!storage.putIfAbsent(PULSE, new byte[0])) {
        storage.delete(List.of(PULSE));
      }
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(SlowWriterPriority.class).debug("The next beat may get through.", e);
    }
  }

  /** Must follow a commit, whether it was won or failed. */
  void afterCommit() {
    if (pulse != null) {
      pulse.shutdown();
      pulse = null;
    }
    if (losses >= LOSSES_TO_ASK) {
      remove();
    }
  }

  private void remove() {
    try {
      storage.delete(List.of(MARKER, PULSE));
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(SlowWriterPriority.class)
          .debug("Another writer will delete the marker.", e);
    }
  }
}
