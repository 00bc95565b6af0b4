package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Lets a slow writer of the batch log in beside fast ones, which would win every race.
 *
 * <p>A writer that keeps losing leaves a marker until it has won. The others look for that now and
 * then, and wait while it is there. If it stays too long its writer may be dead, so they delete it;
 * a living one makes it again. It decides only who waits, and never what is committed. For one
 * thread at a time.
 */
final class RightOfWay {
  static final String MARKER = "slow-writer";

  private static final int LOSSES_TO_ASK = 12;
  private static final int COMMITS_PER_LOOK = 16;
  private static final long LOOK_NANOS = 20_000_000;
  private static final int MOST_LOOKS = 250;

  private final Storage storage;
  private long commits;
  private long losses;

  RightOfWay(Storage storage) {
    this.storage = storage;
  }

  void beforeCommit() {
    losses = 0;
    if (++commits % COMMITS_PER_LOOK == 0) {
      for (int look = 1; storage.stamp(MARKER).isPresent(); look++) {
        if (look == MOST_LOOKS) {
          remove();
          return;
        }
        LockSupport.parkNanos(LOOK_NANOS);
      }
    }
  }

  void lost() {
    if (++losses >= LOSSES_TO_ASK && storage.stamp(MARKER).isEmpty()) {
      storage.putIfAbsent(MARKER, new byte[0]);
    }
  }

  void won() {
    if (losses >= LOSSES_TO_ASK) {
      remove();
    }
  }

  private void remove() {
    try {
      storage.delete(List.of(MARKER));
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(RightOfWay.class).debug("Another writer will delete the marker.", e);
    }
  }
}
