package dev.deltaforge.standalone;

import dev.deltaforge.errors.NoRoom;
import dev.deltaforge.store.io.DiskProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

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
    probe(any -> true);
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
    probe(refusal -> hasLackedAFolder || !NoRoom.explains(refusal));
    return !hasLackedAFolder;
  }

  private void probe(Predicate<IOException> counts) {
    try {
      DiskProbe.writeIn(Files.createDirectories(folder));
      hasLackedAFolder = false;
    } catch (IOException e) {
      LoggerFactory.getLogger(Launches.class)
          .warn("No executor can start until {} takes a new folder: {}", folder, e.toString());
      hasLackedAFolder = counts.test(e);
    }
  }
}
