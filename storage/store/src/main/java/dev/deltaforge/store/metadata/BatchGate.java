package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.StoreIdentity;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets only one of a store and its caught-up copy decide on batches. The copy <em>follows</em> the
 * old store, and takes no batch of its own, until the old store has a {@link Seal}. Thread-safe.
 */
public final class BatchGate {
  /** It lies outside the logs, which a repeated restore replaces, and no backup copies it. */
  private static final String FOLLOWS = "follows";

  /**
   * With an identity, names the empty file that makes the seal of that identity this store's. A
   * charter that is repaired from a backup changes the identity, but no backup copies this file.
   */
  private static final String SEALED = "sealed-";

  /**
   * With an identity, names the empty file that says that this store has taken that one's place.
   */
  private static final String SUCCEEDS = "succeeds-";

  private final Map<StoreIdentity, Boolean> isSealedAs = new ConcurrentHashMap<>();
  private final Storage storage;
  private final StoreIdentity identity;
  private volatile boolean isOpen;

  /** The store that this one has caught up with. */
  public record Followed(StoreIdentity identity, String location) {}

  BatchGate(Storage storage, StoreIdentity identity) {
    this.storage = storage;
    this.identity = identity;
  }

  /** Closes the store to all who open it from now on. This object may repeat the old refusals. */
  public void follow(Followed old) {
    if (!followed().equals(Optional.of(old))) {
      forgetFollowed();
      storage.putIfAbsent(FOLLOWS, EntryFile.encode(0, 0, SavedJson.write(old), new byte[0]));
    }
    isOpen = true;
  }

  public void stopFollowing() {
    LogStore.of(storage).revokeReplacements();
    forgetFollowed();
  }

  private void forgetFollowed() {
    if (follows()) {
      storage.delete(List.of(FOLLOWS));
      storage.sync("");
    }
  }

  /** Records here what a store that cannot be sealed would say in its seal. */
  public void succeed(StoreIdentity old) {
    storage.putIfAbsent(SUCCEEDS + old, new byte[0]);
    storage.sync("");
  }

  public boolean succeeds(StoreIdentity old) {
    return storage.confirm(() -> storage.size(SUCCEEDS + old)).isPresent();
  }

  public Optional<Followed> followed() {
    if (!follows()) {
      return Optional.empty();
    }
    try (EntryFile file = new EntryFile(storage, FOLLOWS, 0)) {
      return Optional.of(SavedJson.read(file.summary(), Followed.class));
    }
  }

  public Optional<Seal> sealIn(BatchEntry entry) {
    return Optional.ofNullable(entry.seal()).filter(this::isOwn);
  }

  private boolean isOwn(Seal seal) {
    return seal.store().equals(identity)
        || isSealedAs.computeIfAbsent(seal.store(), it -> storage.size(SEALED + it).isPresent());
  }

  /** Call this before the log gets a seal. */
  public void prepareSeal() {
    storage.putIfAbsent(SEALED + identity, new byte[0]);
  }

  /** Returns whether a takeover has sealed the store, and has not ended. */
  public boolean awaitsSuccessor(BatchEntry last) {
    return sealIn(last).filter(seal -> seal.successor() == null).isPresent();
  }

  public void requireUnsealed(BatchEntry last) {
    if (sealIn(last).isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "%s was sealed by `restore --take-over`, and accepts nothing more. Use %s instead."
              .formatted(storage.location(), last.seal().location()));
    }
  }

  /** Costs nothing once it has passed. */
  public void requireNotFollowing() {
    Optional<Followed> old = isOpen ? Optional.empty() : followed();
    if (old.isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          %1$s takes no batch of its own yet, since %2$s can still confirm batches that it would \
          lack. Run `deltaforge restore BACKUP %1$s --catch-up-from %2$s --take-over`, which seals \
          that store for good. For a rehearsal, or if that store is gone, run `deltaforge restore \
          BACKUP %1$s --no-catch-up`, which keeps all that this one has."""
              .formatted(storage.location(), old.get().location()));
    }
    isOpen = true;
  }

  /** Returns whether both checks would pass. */
  public boolean seemsOpen(BatchEntry last) {
    if (!isOpen && !follows()) {
      isOpen = true;
    }
    return isOpen && sealIn(last).isEmpty();
  }

  private boolean follows() {
    return storage.size(FOLLOWS).isPresent();
  }
}
