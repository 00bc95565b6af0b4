package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CoalescedCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Lets a run have the uploads of all processes wait, so that its own batches come next in the log.
 *
 * <p>A hold is an empty file at the store's top, {@code hold-SECONDS-ID.0}. Its holder renews it by
 * creating a file with the next count. An upload that sees no renewal for so many seconds deletes
 * it, so no clock matters. A renewal alone is no hold, so a late one brings none back. Nothing is
 * promised: an upload may have looked just before. Thread-safe.
 */
public final class UploadHold {
  private static final Pattern NAME = Pattern.compile("hold-[0-9]{1,6}-[-0-9a-f]{36}\\.[0-9]+");
  private static final Duration POLL = Duration.ofMillis(50);
  private static final int RENEWALS_PER_LEASE = 5;

  private final Storage storage;
  private final CoalescedCall<Void, List<String>> looks = new CoalescedCall<>(any -> inForce());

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
    if (inForce().isEmpty()) {
      String hold = create(lease);
      own = hold;
      Daemons.start("deltaforge-upload-hold", () -> keepRenewing(hold, lease));
    }
  }

  /** As {@link #place}, but the hold is not renewed: it ends once an upload has waited so long. */
  public void placeBriefly(Duration longestWait) {
    if (inForce().isEmpty()) {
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
      delete(holds());
    } catch (DeltaForgeException ignored) {
      // They run out.
    }
  }

  /** Waits for the holds that there are now, and for no later one. */
  void pass() {
    looks.join(null).forEach(this::awaitEnd);
  }

  private void keepRenewing(String hold, Duration lease) {
    for (long count = 1; hold.equals(own); count++) {
      LockSupport.parkNanos(lease.toNanos() / RENEWALS_PER_LEASE);
      try {
        List<String> before = hold.equals(own) ? new ArrayList<>(named(hold)) : new ArrayList<>();
        if (before.remove(hold + 0)) {
          storage.putIfAbsent(hold + count, new byte[0]);
          if (storage.size(hold + 0).isEmpty()) {
            before.add(hold + count);
          }
          delete(before);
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
        !Thread.currentThread().isInterrupted() && (now = named(hold)).contains(first);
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

  private void delete(List<String> holds) {
    try {
      if (!holds.isEmpty()) {
        storage.delete(holds);
      }
    } catch (DeltaForgeException ignored) {
      // The next run or upload tries again.
    }
  }

  private List<String> named(String hold) {
    return holds().stream().filter(name -> name.startsWith(hold)).sorted().toList();
  }

  private List<String> inForce() {
    return holds().stream().filter(name -> name.endsWith(".0")).toList();
  }

  private List<String> holds() {
    return storage.list("").stream().filter(NAME.asMatchPredicate()).toList();
  }
}
