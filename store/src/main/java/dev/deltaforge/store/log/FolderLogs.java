package dev.deltaforge.store.log;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Provenance;
import java.util.List;
import java.util.Optional;

/** The logs of a store on a file system, which are installed by renaming their folder. */
record FolderLogs(FolderStorage storage) implements LogStore {
  /** Holds whole logs that are the store's as soon as it has no others. */
  private static final String SUCCESSOR = ".next-logs";

  @Override
  public String newHome() {
    return ".new-" + Folders.uniqueName(0);
  }

  @Override
  public boolean install(String home) {
    storage.markAsOriginal(home);
    return storage.move(home, Folders.LOGS);
  }

  @Override
  public void replace(String home) {
    storage.markAsOriginal(home);
    storage.delete(List.of(SUCCESSOR));
    if (!storage.move(home, SUCCESSOR)) {
      throw new DamagedFileException(home, "something else is writing to this copy");
    }
    storage.delete(List.of(Folders.LOGS));
    if (home().isEmpty()) {
      throw new DamagedFileException(Folders.LOGS, "it is missing");
    }
  }

  @Override
  public Optional<String> home() {
    return installed()
        .or(
            () -> {
              if (storage.stamp(SUCCESSOR).isPresent()) {
                storage.move(SUCCESSOR, Folders.LOGS);
              }
              return installed();
            });
  }

  private Optional<String> installed() {
    return storage.confirm(
        () -> {
          if (storage.stamp(Folders.LOGS + CHARTER).isEmpty()) {
            return Optional.empty();
          }
          storage.sync("");
          return Optional.of(Folders.LOGS);
        });
  }

  @Override
  public CommitLog log(String prefix, long leastHead, IdentityGuard guard) {
    return new FolderLog(storage, prefix, leastHead, guard);
  }

  @Override
  public String charter(String home) {
    return home + CHARTER;
  }

  @Override
  public void replaceCharter(String home, byte[] charter) {
    storage.replace(charter(home), charter);
  }

  @Override
  public void markAsOriginal(String home) {
    storage.markAsOriginal(home);
  }

  @Override
  public Provenance provenance(String home) {
    return storage.provenance(home);
  }
}
