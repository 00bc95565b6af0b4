package dev.deltaforge.store;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.log.CoalescedCall;
import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers, for all processes, that a file with the newest version's bodies was found damaged.
 * Until the flag is cleared, an equal fingerprint does not show that the store has a record:
 * uploads make no markers, and a run reads the kept body before it drops a repeat.
 *
 * <p>The flag names no key, since a reader stops at the first damage. Thread-safe.
 */
public final class DamagedBodies {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedBodies.class);
  private static final String FLAG = Folders.LOGS + "/damaged-bodies";

  private final Store store;
  private final CoalescedCall<Void, Boolean> looks;
  private final AtomicBoolean wasSuspected = new AtomicBoolean();

  DamagedBodies(Store store) {
    this.store = store;
    looks = new CoalescedCall<>(any -> store.storage().size(FLAG).isPresent());
  }

  /** Returns whether the flag is set, or cannot be read. */
  public boolean areSuspected() {
    try {
      boolean isSet = looks.join(null);
      if (!wasSuspected.getAndSet(isSet) && isSet) {
        LOG.warn("A kept record was found damaged. Until `verify` passes, repeats cost more.");
      }
      return isSet;
    } catch (DeltaForgeException e) {
      LOG.debug("Cannot read {}.", FLAG, e);
      return true;
    }
  }

  /** Does work that reads bodies, and {@linkplain #note notes} its failure. */
  public <T> T noting(Supplier<T> work) {
    try {
      return work.get();
    } catch (DeltaForgeException e) {
      note(e);
      throw e;
    }
  }

  /** Sets the flag if the failure or its cause shows such damage. It never throws. */
  public void note(Throwable failure) {
    try {
      if (failure instanceof DamagedFileException damage) {
        if (holdsNewestBodies(damage.path())) {
          store.storage().putIfAbsent(FLAG, new byte[0]);
        }
      } else if (failure.getCause() != null) {
        note(failure.getCause());
      }
    } catch (DeltaForgeException e) {
      LOG.warn("Cannot note damage, so `verify` before you send records again. {}", e.getMessage());
    }
  }

  /** Says that all bodies of the newest version have been read past the caches, and are sound. */
  public void clear() {
    try {
      store.storage().delete(List.of(FLAG));
    } catch (DeltaForgeException e) {
      LOG.warn("Cannot delete {}. {}", FLAG, e.getMessage());
    }
  }

  /** Small bodies lie in the rows of their records. */
  private boolean holdsNewestBodies(String path) {
    return path.startsWith(Folders.INPUT + "/")
        && store.atHead(head -> store.state(head.number())).files().contains(path);
  }

  /** Returns whether damage to this file is damage to bodies that the state keeps. */
  public static boolean areIn(String path, State state) {
    return state.blobs().values().stream()
        .flatMap(List::stream)
        .anyMatch(file -> file.paths().contains(path));
  }
}
