package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The storage's time, which is a second opinion on this machine's. */
public final class StorageClock {
  private StorageClock() {}

  /**
   * Writes a file, and returns its time.
   *
   * @throws DeltaForgeException if the storage fails
   */
  public static Optional<Instant> read(Storage storage) {
    String probe = Folders.LOGS + "/.clock-" + UUID.randomUUID();
    storage.putIfAbsent(probe, new byte[0]);
    Optional<FileStatus> made = storage.status(probe);
    storage.delete(List.of(probe));
    return made.map(it -> Instant.EPOCH.plusNanos(it.modifiedNanos()));
  }
}
