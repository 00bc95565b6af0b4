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
 * <p>A hold is an empty file at the store's top, {@code hold-SECONDS-ID.COUNT}. Its holder renews
 * it by renaming it to the next count. An upload that sees no renewal for so many seconds deletes
 * it, so no clock matters. Nothing is promised: an upload may have looked just before, or come from
 * an earlier release. Thread-safe.
 */
public final class UploadHold {
  private static final Pattern NAME = Pattern.compile("hold-[0-9]{1,6}-[-0-9a-f]{36}\\.[0-9]+");
  private static final Duration POLL = Duration.ofMillis(50);
  private static final int RENEWALS_PER_LEASE = 5;

  private final Storage storage;

  /** The hold that this process renews, without its count; or null. */
  private volatile String own;

  UploadHold(Storage storage) {
    this.storage = storage;
  }

  /**
   * Has uploads wait until the hold is {@linkplain #lift lifted}, or this process has stood still
   * for {@code lease}. A hold that is in place stays as it is.
   */
  public void place(Duration lease) {
    if (holds().isEmpty()) {
      String hold = create(lease);
      own = hold;
      Thread renewer = new Thread(() -> keepRenewing(hold, lease), "deltaforge-upload-hold");
      renewer.setDaemon(true);
      renewer.start();
    }
  }

  /** As {@link #place}, but the hold is not renewed: it ends once an upload has waited so long. */
  public void placeBriefly(Duration longestWait) {
    if (holds().isEmpty()) {
      create(longestWait);
    }
  }

  private String create(Duration lease) {
    String hold = "hold-" + lease.toSeconds() + "-" + UUID.randomUUID() + ".";
    storage.putIfAbsent(hold + 0, new byte[0]);
    return hold;
  }

  /** Lifts all holds, also those of runs that have died. This never fails. */
  public void lift() {
    own = null;
    try {
      // The second time for one that was just being renewed.
      if (delete(holds())) {
        delete(holds());
      }
    } catch (DeltaForgeException ignored) {
      // They run out.
    }
  }

  /** Waits for the holds that there are now, and for no later one. */
  void pass() {
    holds().forEach(this::awaitEnd);
  }

  private void keepRenewing(String hold, Duration lease) {
    for (long count = 1; hold.equals(own); count++) {
      LockSupport.parkNanos(lease.toNanos() / RENEWALS_PER_LEASE);
      try {
        for (String name : hold.equals(own) ? named(hold) : List.<String>of()) {
          storage.move(name, hold + count);
        }
      } catch (DeltaForgeException ignored) {
        // The next renewal may be in time.
      }
    }
  }

  /** Only one thread at a time polls the storage. */
  private synchronized void awaitEnd(String first) {
    String hold = first.substring(0, first.indexOf('.') + 1);
    long lease = Duration.ofSeconds(Long.parseLong(hold.split("-", 3)[1])).toNanos();
    List<String> seen = List.of();
    long since = 0;
    for (List<String> now;
        !Thread.currentThread().isInterrupted() && !(now = named(hold)).isEmpty();
        seen = now) {
      if (!now.equals(seen)) {
        since = System.nanoTime();
      } else if (System.nanoTime() - since >= lease) {
        delete(now);
        return;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** Returns whether there were any. */
  private boolean delete(List<String> holds) {
    try {
      if (!holds.isEmpty()) {
        storage.delete(holds);
      }
    } catch (DeltaForgeException ignored) {
      // The next run or upload tries again.
    }
    return !holds.isEmpty();
  }

  private List<String> named(String hold) {
    return holds().stream().filter(name -> name.startsWith(hold)).toList();
  }

  private List<String> holds() {
    return storage.list("").stream().filter(NAME.asMatchPredicate()).toList();
  }
}
