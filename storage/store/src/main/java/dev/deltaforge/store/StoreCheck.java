package dev.deltaforge.store;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.ArchivedIds;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;

/**
 * Reads all of a store's own records that a run, a batch or a clean-up can come to need: the
 * metadata, the four logs and the archived ids. It may run beside any writer, and reads nothing
 * from the caches of an open {@link Store}.
 */
record StoreCheck(Storage storage, StoreLogs logs) {
  /** Throws at the first damage. The logs must be newly opened, and are closed. */
  static void run(Storage storage, StoreLogs logs) {
    try (BatchLog batches = logs.batches()) {
      StoreCheck check = new StoreCheck(storage, logs);
      logs.deployment().get();
      check.keptVersions();
      check.batches(batches);
      check.archivedIds();
    }
  }

  private void keptVersions() {
    VersionLog versions = logs.versions();
    long oldest = logs.retentionState().get().oldestKept();
    long head = versions.head().number();
    if (oldest > head) {
      throw new DamagedFileException(Folders.LOGS, "it lacks version " + oldest);
    }
    // The store can go on without the manifests of older versions, as without their other files.
    var unused = versions.state(head);
    for (long number = oldest; number <= head; number = versions.after(number)) {
      boolean isThere = versions.version(number).isPresent() && versions.hasWholeEntry(number);
      if (!isThere && number >= logs.retentionState().get().oldestKept()) {
        throw new DamagedFileException(Folders.LOGS, "it lacks version " + number);
      }
    }
  }

  private void batches(BatchLog batches) {
    long published = logs.versions().head().inputVersion();
    long accepted = batches.head().accepted();
    if (accepted < published) {
      throw new DamagedFileException(Folders.LOGS, "it lacks batch " + published);
    }
    batches.stillLogged(0, accepted);
    batches.checkWitnesses();
  }

  /** A clean-up that archives more ids deletes the files that it has compacted. */
  private void archivedIds() {
    while (true) {
      ArchivedIds ids = logs.retentionState().get().ids();
      try {
        ids.check(storage);
        return;
      } catch (DeltaForgeException e) {
        if (logs.retentionState().get().ids().equals(ids)) {
          throw e;
        }
      }
    }
  }
}
