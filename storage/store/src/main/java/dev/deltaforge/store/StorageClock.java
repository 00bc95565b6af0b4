package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The storage's time, which is a second opinion on this machine's. */
public final class StorageClock {
  private static final Duration TOLERATED_LAG = Duration.ofHours(1);

  private StorageClock() {}

  /**
   * Returns how far this machine's clock is behind the storage's, or zero if that is little.
   *
   * @throws DeltaForgeException if the storage fails
   */
  public static Duration lagBehind(Storage storage) {
    return read(storage)
        .map(time -> Duration.between(Instant.now(), time))
        .filter(lag -> lag.compareTo(TOLERATED_LAG) > 0)
        .orElse(Duration.ZERO);
  }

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
