package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.ReplayPin;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.Seal;
import dev.deltaforge.store.model.StoreIdentity;
import java.util.Optional;

/**
 * Lets a restored store take the place of the old one, with every batch that the old one has ever
 * confirmed. Wherever it is cut short, at most one of the two accepts batches, and a repeat goes
 * on.
 */
public record Takeover(Restore restore, Store old, Restore.Options options) {
  /** Returns whether the restored store is the old one's successor already, and then opens that. */
  public boolean finishIfHandedOver() {
    Optional<StoreIdentity> successor = old.succession().seal().map(Seal::successor);
    try (Storage target = Storage.at(restore.location())) {
      if (!Store.exists(target)) {
        return false;
      }
    }
    try (Store restored = openRestored()) {
      boolean isSuccessor =
          successor.equals(Optional.of(restored.identity()))
              || restored.succession().succeedsFenced(old);
      if (isSuccessor) {
        restored.succession().stopFollowing();
      }
      return isSuccessor;
    }
  }

  public Restore.Method run() {
    // The second catch-up may have to replay what the old store publishes during the first.
    try (ReplayPin pin = old.history().pinForReplay()) {
      return run(pin);
    }
  }

  private Restore.Method run(ReplayPin pin) {
    // So a restore that cannot succeed leaves the old store at work.
    var unused = restore.catchUpFrom(old, options);
    seal();
    Restore.Method method;
    try {
      method = restore.catchUpFrom(old, options);
      try (Store restored = openRestored()) {
        pin.endIn(restored);
        Restore.findLacking(old, restored, this::refuseWithout);
      }
    } catch (DeltaForgeException e) {
      throw e.reworded(
          "%s is sealed, so neither store accepts batches until this command succeeds. %s"
              .formatted(old.storage().location(), e.getMessage()));
    }
    try (Store restored = openRestored()) {
      old.succession().handOverTo(restored);
      restored.succession().stopFollowing();
    }
    return method;
  }

  private void refuseWithout(String lacking) {
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "%s still lacks %s. Stop all that uses it, and repeat the command."
            .formatted(restore.location(), lacking));
  }

  private void seal() {
    boolean wasSealed = old.succession().seal().isPresent();
    try (Storage target = Storage.at(restore.location())) {
      old.succession().sealFor(target.location());
    } catch (DeltaForgeException e) {
      throw wasSealed
          ? e
          : e.reworded(
              """
              Cannot seal %s, so %s has caught up but has not taken over. %s
              If that lasts, stop all that writes to the old store, catch up once more, and then \
              restore with --no-catch-up, which keeps all that the restored store has got."""
                  .formatted(old.storage().location(), restore.location(), e.getMessage()));
    }
  }

  private Store openRestored() {
    return Store.open(Storage.at(restore.location()));
  }
}
