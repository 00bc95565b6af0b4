package dev.deltaforge.standalone;

import dev.deltaforge.spark.worker.DiskState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Says when a worker may start an executor, and whether it can. Confined to one thread at a time.
 */
final class Launches {
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  /** A heartbeat may wait behind one launch for each core, and must still come in time. */
  private static final Duration LONGEST_QUEUE = Duration.ofSeconds(20);

  private final Path folder;
  private final LongSupplier nanoTime;
  private final long pauseNanos;
  private final long burstNanos;
  private long paidUntilNanos;
  private boolean hasLackedAFolder;

  /** For a worker that offers so many cores, and makes its executors' folders in {@code folder}. */
  Launches(Path folder, int cores, LongSupplier nanoTime) {
    this.folder = folder;
    this.nanoTime = nanoTime;
    pauseNanos = Math.min(LONGEST_PAUSE.toNanos(), LONGEST_QUEUE.toNanos() / Math.max(1, cores));
    burstNanos = (8 + 2L * cores) * pauseNanos;
    paidUntilNanos = nanoTime.getAsLong();
  }

  /** Notes a launch, and returns how long it must wait. Only one that follows many others must. */
  Duration admit() {
    hasLackedAFolder = DiskState.of(folder) != DiskState.WORKING;
    long now = nanoTime.getAsLong();
    long owedNanos = Math.max(0, paidUntilNanos - now) + pauseNanos;
    paidUntilNanos = now + owedNanos;
    return Duration.ofNanos(Math.max(0, owedNanos - burstNanos));
  }

  /**
   * Returns false while the disk takes no folder. A full disk counts only once a launch has met it,
   * since the executors that run may yet make room.
   */
  boolean arePossible() {
    DiskState disk = DiskState.of(folder);
    hasLackedAFolder = disk == DiskState.FAILED || (disk == DiskState.FULL && hasLackedAFolder);
    return !hasLackedAFolder;
  }
}
