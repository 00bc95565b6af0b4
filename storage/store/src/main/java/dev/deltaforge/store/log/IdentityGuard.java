package dev.deltaforge.store.log;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Stops an open store for good once another store, or another history, lies at its place. What the
 * process remembers of the logs goes by entries' numbers, and would pass for the other's.
 * Thread-safe.
 */
public final class IdentityGuard {
  private final String location;
  private final BooleanSupplier isUntouched;
  private final BooleanSupplier isReplaced;

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Null until the store is stopped. */
  private volatile String reason;

  /**
   * @param isUntouched says by a cheap look that the charter is the file that was opened
   * @param isReplaced says that the store at this place has another identity, and throws if there
   *     is none
   */
  public IdentityGuard(String location, BooleanSupplier isUntouched, BooleanSupplier isReplaced) {
    this.location = location;
    this.isUntouched = isUntouched;
    this.isReplaced = isReplaced;
  }

  /** Returns a guard for logs that no other process knows yet. */
  public static IdentityGuard ofUninstalledLogs() {
    return new IdentityGuard("the new logs", () -> true, () -> false);
  }

  /** Reads the identity from the storage, and throws unless it is the one that was opened. */
  public void check() {
    checkNotStopped();
    if (isReplaced.getAsBoolean()) {
      throw stop("Another store has taken the place of the one that was opened.");
    }
  }

  /** As {@link #check}, for a caller that knows the charter to be gone, and so cannot try again. */
  void stopUnlessInPlace() {
    try {
      check();
    } catch (DeltaForgeException e) {
      throw isStopped() ? e : stop("The store that was opened is gone from there.");
    }
  }

  /** Throws if an earlier look has stopped the store. Costs nothing. */
  public void checkNotStopped() {
    if (isStopped()) {
      throw failure();
    }
  }

  /** Runs a brief action once the store is stopped, or now if it is. */
  public void whenStopped(Runnable action) {
    var unused = stopped.thenRun(action);
  }

  public boolean isStopped() {
    return reason != null;
  }

  /** As {@link #check}, but it reads nothing if the charter is untouched. */
  void checkCheaply() {
    if (isStopped() || !isUntouched.getAsBoolean()) {
      check();
    }
  }

  DeltaForgeException stop(String why) {
    reason = why;
    stopped.complete(null);
    return failure();
  }

  private DeltaForgeException failure() {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "This process has stopped using %s. %s Start the process again."
            .formatted(location, reason));
  }
}
