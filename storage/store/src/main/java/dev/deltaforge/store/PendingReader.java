package dev.deltaforge.store;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/**
 * Reads the newest version and its pending batches for one request, while runs publish those and
 * clean-up deletes them. A short read takes no lease, since that costs two commits. Thread-safe.
 */
public final class PendingReader implements AutoCloseable {
  private static final int MOST_TRIES = 5;

  /**
   * The readers of a process hold so many batches of one part between them, or one reader holds
   * more.
   */
  private static final int MOST_BATCHES = (int) (Runtime.getRuntime().maxMemory() / 16 / 2000);

  private static final Semaphore BATCHES = new Semaphore(MOST_BATCHES, true);

  private final Store store;
  private final Semaphore budget;
  private Optional<RenewingPin> lease = Optional.empty();

  public PendingReader(Store store) {
    this(store, BATCHES);
  }

  PendingReader(Store store, Semaphore budget) {
    this.store = store;
    this.budget = budget;
  }

  /**
   * Returns what the work makes of a version and the batches after it. If clean-up may have made
   * the work fail, it is repeated under a lease. It may first wait for memory.
   */
  public <T> T read(BiFunction<Version, List<Batch>, T> work) {
    for (int tries = 1; ; tries++) {
      int charge = (int) Math.max(0, Math.min(MOST_BATCHES, pendingWeight()));
      budget.acquireUninterruptibly(charge);
      long tried = -1;
      try {
        Version head = store.head();
        tried = head.number();
        return work.apply(head, store.batches(head.inputVersion(), store.accepted()));
      } catch (BatchRefusedException verdict) {
        throw verdict;
      } catch (DeltaForgeException e) {
        if (tries == MOST_TRIES || store.head().number() == tried) {
          throw e.code() == ErrorCode.EXPIRED
              ? new DeltaForgeException(
                  ErrorCode.UNAVAILABLE, "Clean-up kept overtaking this request. Send it again.", e)
              : e;
        }
      } finally {
        budget.release(charge);
      }
      lease();
    }
  }

  private long pendingWeight() {
    long accepted = store.accepted();
    long published = store.head().inputVersion();
    return Math.max(accepted - published, store.backlog().weightAfter(published));
  }

  /** Keeps the newest version, all later ones and their batches, until this is closed. */
  public synchronized void lease() {
    if (lease.isEmpty()) {
      lease = store.kept().pinWithBatches(store.head());
    }
  }

  @Override
  public synchronized void close() {
    lease.ifPresent(RenewingPin::close);
    lease = Optional.empty();
  }
}
