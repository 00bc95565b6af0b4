package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.metadata.BatchGate;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.Seal;
import dev.deltaforge.store.model.StoreIdentity;
import java.util.Optional;

/** The steps by which the right to accept batches passes from a store to its restored copy. */
public final class TakeoverProtocol {
  private final StoreIdentity identity;
  private final BatchLog batches;
  private final RestoreFence restores;

  TakeoverProtocol(StoreIdentity identity, BatchLog batches, RestoreFence restores) {
    this.identity = identity;
    this.batches = batches;
    this.restores = restores;
  }

  /**
   * Keeps this store from taking batches until it has taken over. This object may still add
   * refusals.
   */
  public void follow(Store old) {
    batches.gate().follow(new BatchGate.Followed(old.identity(), old.storage().location()));
    if (succeedsFenced(old)) {
      stopFollowing();
    }
  }

  /**
   * Opens this store for good, once the one that it follows is fenced, and so can take no seal.
   * Returns false, and leaves it closed, if a restore to it has not ended.
   */
  public boolean succeedFenced(StoreIdentity old) {
    if (!batches.gate().succeeds(old) && !restores.keepLogs()) {
      return false;
    }
    batches.gate().succeed(old);
    stopFollowing();
    return true;
  }

  /** Returns whether {@link #succeedFenced} has given this store the place of the old one. */
  private boolean succeedsFenced(Store old) {
    return batches.gate().succeeds(old.identity());
  }

  /** Returns whether this store has taken the old one's place, by a seal or by a fence. */
  public boolean succeeds(Store old) {
    return succeedsFenced(old)
        || old.succession().seal().filter(it -> identity.equals(it.successor())).isPresent();
  }

  public Optional<BatchGate.Followed> followed() {
    return batches.gate().followed();
  }

  /** Lets this store take batches of its own. From then on, no restore replaces its logs. */
  public void stopFollowing() {
    restores.open();
    batches.gate().stopFollowing();
  }

  /** Returns this store's confirmed seal, if it has one. */
  public Optional<Seal> seal() {
    return batches.gate().sealIn(batches.head());
  }

  /** Throws {@code SEALED} if this store's newest version may be behind a successor's. */
  public void requireCurrent() {
    Optional<Seal> seal = batches.gate().sealIn(batches.peek());
    if (seal.isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.SEALED,
          """
          The store was sealed by `restore --take-over`, so its rows may be out of date. It serves \
          no readers and runs no connector. Use %s instead."""
              .formatted(seal.get().location()));
    }
  }

  /** Returns once no process can add a batch to this store. */
  public void sealFor(String location) {
    batches.gate().prepareSeal();
    batches.seal(
        earlier -> {
          if (earlier.map(Seal::successor).isPresent()) {
            throw takenBy(earlier.get());
          }
          return new Seal(identity, location, null);
        });
  }

  /** Names the one store that goes on from this sealed one. */
  public void handOverTo(Store successor) {
    Seal done = new Seal(identity, successor.storage().location(), successor.identity());
    batches.seal(
        earlier -> {
          Seal seal = earlier.orElseThrow();
          if (seal.successor() != null && !seal.equals(done)) {
            throw takenBy(seal);
          }
          return done;
        });
  }

  private static DeltaForgeException takenBy(Seal seal) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        Another store has taken over already, at %s, and may have accepted more. Catch up from \
        that one. If it is lost, repeat the command with --no-catch-up as its only option, which \
        keeps all that the restored store has got."""
            .formatted(seal.location()));
  }
}
