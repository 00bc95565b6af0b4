package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;

/**
 * Lets a slow writer of the batch log in beside fast ones, which would win every race.
 *
 * <p>A writer that keeps losing leaves a marker until it has won. The others look for that now and
 * then, and wait while it is there. If it stays too long its writer may be dead, so they delete it;
 * a living one makes it again. A very slow writer asks for more time, by a byte in the marker for
 * each second. It decides only who waits, and never what is committed. For one thread at a time.
 */
final class SlowWriterPriority {
  static final String MARKER = "slow-writer";

  private static final int LOSSES_TO_ASK = 12;
  private static final int COMMITS_PER_LOOK = 16;
  private static final long LOOK_NANOS = 20_000_000;
  private static final int LOOKS_PER_SECOND = 50;
  private static final int USUAL_SECONDS = 5;
  private static final int MOST_EXTRA_SECONDS = 300;

  /** The try under way as the others begin to wait may be lost, and the next may be slower. */
  private static final int TRIES_TO_WAIT_FOR = 3;

  private final Storage storage;
  private final LongConsumer pause;
  private long commits;
  private long losses;
  private Duration lastTry = Duration.ZERO;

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
      OptionalLong extra;
      for (int look = 1; (extra = storage.size(MARKER)).isPresent(); look++) {
        long seconds = USUAL_SECONDS + Math.min(MOST_EXTRA_SECONDS, extra.getAsLong());
        if (look >= seconds * LOOKS_PER_SECOND) {
          remove();
          return;
        }
        pause.accept(LOOK_NANOS);
      }
    }
  }

  /** Notes a race that was lost, in a try that took so long. One long try may have been a pause. */
  void lost(Duration took) {
    Duration usual = took.compareTo(lastTry) < 0 ? took : lastTry;
    lastTry = took;
    if (++losses >= LOSSES_TO_ASK && storage.stamp(MARKER).isEmpty()) {
      long extra = usual.multipliedBy(TRIES_TO_WAIT_FOR).toSeconds() - USUAL_SECONDS;
      storage.putIfAbsent(MARKER, new byte[(int) Math.max(0, Math.min(MOST_EXTRA_SECONDS, extra))]);
    }
  }

  /** Must follow a commit, whether it was won or failed. */
  void afterCommit() {
    if (losses >= LOSSES_TO_ASK) {
      remove();
    }
  }

  private void remove() {
    try {
      storage.delete(List.of(MARKER));
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(SlowWriterPriority.class)
          .debug("Another writer will delete the marker.", e);
    }
  }
}
