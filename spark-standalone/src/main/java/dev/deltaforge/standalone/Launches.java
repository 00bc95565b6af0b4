package dev.deltaforge.standalone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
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
    hasLackedAFolder = !takesAFolder();
    long now = nanoTime.getAsLong();
    long owedNanos = Math.max(0, paidUntilNanos - now) + pauseNanos;
    paidUntilNanos = now + owedNanos;
    return Duration.ofNanos(Math.max(0, owedNanos - burstNanos));
  }

  /** Returns false from a launch for which the disk took no folder, until the disk takes one. */
  boolean arePossible() {
    hasLackedAFolder = hasLackedAFolder && !takesAFolder();
    return !hasLackedAFolder;
  }

  private boolean takesAFolder() {
    try {
      Files.delete(Files.createTempDirectory(Files.createDirectories(folder), "probe"));
      return true;
    } catch (IOException e) {
      LoggerFactory.getLogger(Launches.class)
          .warn("No executor can start until {} takes a new folder: {}", folder, e.toString());
      return false;
    }
  }
}
