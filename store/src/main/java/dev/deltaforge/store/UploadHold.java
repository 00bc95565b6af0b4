package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Lets a run have the uploads of all processes wait, so that its own batches come next in the log.
 *
 * <p>A hold is an empty file at the store's top, {@code hold-SECONDS-ID}. An upload that has waited
 * for so many seconds deletes it, so no clock matters. Nothing is promised: an upload may have
 * looked just before, or come from an earlier release. Thread-safe.
 */
public final class UploadHold {
  private static final Pattern NAME = Pattern.compile("hold-[0-9]{1,6}-[-0-9a-f]{36}");
  private static final Duration POLL = Duration.ofMillis(50);

  private final Storage storage;

  UploadHold(Storage storage) {
    this.storage = storage;
  }

  /**
   * Has uploads wait until the hold is {@linkplain #lift lifted}, but no longer than this. A hold
   * that is in place stays as it is.
   */
  public void place(Duration longest) {
    if (holds().isEmpty()) {
      storage.putIfAbsent("hold-" + longest.toSeconds() + "-" + UUID.randomUUID(), new byte[0]);
    }
  }

  /** Lifts all holds, also those of runs that have died. This never fails. */
  public void lift() {
    try {
      delete(holds());
    } catch (DeltaForgeException ignored) {
      // They run out.
    }
  }

  /** Waits for the holds that there are now, and for no later one. */
  void pass() {
    List<String> holds = holds();
    long start = System.nanoTime();
    for (String hold : holds) {
      awaitEnd(hold, start + Duration.ofSeconds(Long.parseLong(hold.split("-", 3)[1])).toNanos());
    }
  }

  /** Only one thread at a time polls the storage. */
  private synchronized void awaitEnd(String hold, long deadlineNanos) {
    while (!Thread.currentThread().isInterrupted() && storage.size(hold).isPresent()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        delete(List.of(hold));
        return;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private void delete(List<String> holds) {
    try {
      if (!holds.isEmpty()) {
        storage.delete(holds);
      }
    } catch (DeltaForgeException ignored) {
      // The next run or upload tries again.
    }
  }

  private List<String> holds() {
    return storage.list("").stream().filter(NAME.asMatchPredicate()).toList();
  }
}
