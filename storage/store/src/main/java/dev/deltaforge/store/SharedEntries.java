package dev.deltaforge.store;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.Version;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds a lost log entry in a backup. A copy that was written to has entries of its own under its
 * original's names, so the name alone proves nothing.
 */
record SharedEntries(Storage storage, StoreLogs logs, Storage backup, StoreLogs backupLogs) {
  private static final Pattern ENTRY =
      Pattern.compile("[^/]+((/versions|/batches)/[0-9]+/([0-9]{1,18}))");

  /** Returns the path of a sound entry in the backup that is surely the store's lost one. */
  Optional<String> find(String lost) {
    Matcher name = ENTRY.matcher(lost);
    if (!name.matches()) {
      return Optional.empty();
    }
    String path = backupLogs.home() + name.group(1);
    long slot = Long.parseLong(name.group(3));
    return Damage.unlessDamaged(
        () -> {
          try (EntryFile entry = new EntryFile(backup, path, slot)) {
            var unused = entry.body();
            byte[] summary = entry.summary();
            boolean isShared =
                name.group(2).equals("/versions")
                    ? hasVersion(SavedJson.read(summary, Version.class).number(), slot)
                    : hasBatchesOf(SavedJson.read(summary, BatchEntry.class))
                        || sharesBatchEntry(slot + 1);
            return isShared ? path : null;
          }
        });
  }

  /** A copy never reuses its original's version numbers. */
  private boolean hasVersion(long number, long slot) {
    return logs.versions().step(0, slot) == number;
  }

  /** A batch is known by a version that both have, or by the random name of its upload. */
  private boolean hasBatchesOf(BatchEntry entry) {
    VersionLog theirs = backupLogs.versions();
    long shared = theirs.head().number();
    while (!hasVersion(shared, theirs.countBetween(0, shared))) {
      shared = theirs.before(shared);
    }
    return theirs
            .version(shared)
            .filter(it -> entry.acceptedBefore() < it.inputVersion())
            .isPresent()
        || entry.receipts().stream().anyMatch(it -> storage.stamp(it.upload()).isPresent());
  }

  /** Two logs that share an entry share all before it. */
  private boolean sharesBatchEntry(long slot) {
    Optional<Long> theirs = writerOf(backup, backupLogs, slot);
    return theirs.isPresent() && theirs.equals(writerOf(storage, logs, slot));
  }

  private static Optional<Long> writerOf(Storage storage, StoreLogs logs, long slot) {
    return LogStore.of(storage).log(logs.home() + "/batches", 0).read(slot, EntryFile::writer);
  }
}
