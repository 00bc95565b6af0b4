package dev.deltaforge.server.schedule;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a server was told to keep, until the store has saved that. From then on the store's rule
 * alone counts, which a later server may change. Thread-safe.
 */
public final class UnsavedRetention {
  private static final Logger LOG = LoggerFactory.getLogger(UnsavedRetention.class);

  private final Store store;
  private final RetentionOptions told;
  private final Retention replaced;
  private volatile boolean isSaved;

  public UnsavedRetention(Store store, RetentionOptions told) {
    this.store = store;
    this.told = told;
    replaced = store.retention();
  }

  /** Returns none once they are saved, or once another server has saved its own. */
  public RetentionOptions options() {
    return isSaved || !store.retention().equals(replaced) ? RetentionOptions.NONE : told;
  }

  /** Never fails: a full store is still served, since clean-up and reads need a server. */
  public synchronized void trySave() {
    try {
      if (!isSaved) {
        store.rememberRetention(options());
        isSaved = true;
      }
    } catch (DeltaForgeException e) {
      LOG.warn(
          "The store cannot note what to keep until this server has cleaned up. {}",
          e.getMessage());
    }
  }
}
