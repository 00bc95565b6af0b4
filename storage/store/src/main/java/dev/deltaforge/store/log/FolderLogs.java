package dev.deltaforge.store.log;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Provenance;
import java.util.List;
import java.util.Optional;

/** The logs of a store on a file system, which are installed by renaming their folder. */
record FolderLogs(FolderStorage storage) implements LogStore {
  /** Holds whole logs that are the store's as soon as it has no others. */
  private static final String SUCCESSOR = ".next-logs";

  private static final String NEW = ".new-";

  /**
   * Ends the name of a folder of one restore. Logs come and go only by a rename through it, so
   * whoever deletes it has stopped that restore.
   */
  private static final String PERMIT = "-replaced";

  @Override
  public String newHome() {
    return NEW + Folders.uniqueName(0);
  }

  @Override
  public boolean install(String home) {
    storage.markAsOriginal(home);
    return storage.move(home, Folders.LOGS);
  }

  @Override
  public void prepareToReplace(String home) {
    storage.makeFolder(home + PERMIT);
  }

  @Override
  public void revokeReplacements() {
    List<String> permits =
        storage.list("").stream().filter(it -> it.startsWith(NEW) && it.endsWith(PERMIT)).toList();
    if (!permits.isEmpty()) {
      storage.delete(permits);
      if (installed().isPresent()) {
        storage.delete(List.of(SUCCESSOR));
      }
    }
  }

  @Override
  public void replace(String home) {
    storage.markAsOriginal(home);
    String permit = home + PERMIT;
    moveInto(permit, SUCCESSOR);
    Usage.require(
        moveInto(permit, home)
            && storage.move(permit + "/" + home, SUCCESSOR)
            && moveInto(permit, Folders.LOGS),
        "Another `restore` has overtaken this one, which leaves %s as it is."
            .formatted(storage.location()));
    if (home().isEmpty()) {
      throw new DamagedFileException(Folders.LOGS, "it is missing");
    }
    storage.delete(List.of(permit));
  }

  private boolean moveInto(String permit, String logs) {
    try {
      return storage.move(logs, permit + "/" + logs);
    } catch (DeltaForgeException e) {
      if (storage.stamp(permit).isPresent()) {
        throw e;
      }
      return false;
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
