package dev.deltaforge.worker.task;

import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.DiskProbe;
import dev.deltaforge.store.io.ProgressDeadline;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Ends a worker's process if one of its scratch disks hangs. Its heartbeats would go on, and no
 * second attempt gets past it if it has most of a stage's tasks, or one that calls a service.
 */
public final class DiskWatchdog implements AutoCloseable {
  /** The exit code of a process that it has ended. */
  public static final int HUNG = 74;

  /** As long as Linux takes to call a task hung. */
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private static final int PROBES_A_LIMIT = 8;
  private static final Duration TIME_TO_LOG = Duration.ofSeconds(1);

  private final Thread thread;

  DiskWatchdog(Runnable probe, Duration limit, Runnable onHang) {
    thread =
        Daemons.start(
            "disk-watchdog",
            () -> {
              while (!Thread.currentThread().isInterrupted()) {
                try (var unused = ProgressDeadline.start(limit, () -> 0, onHang)) {
                  probe.run();
                }
                LockSupport.parkNanos(limit.toNanos() / PROBES_A_LIMIT);
              }
            });
  }

  /** Watches the temporary folder and the cache, for a process that is no executor. */
  public static DiskWatchdog ofThisProcess() {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    return of(
        Stream.concat(Stream.of(temporary), DiskCache.fromEnvironment().chosenFolder().stream())
            .toList());
  }

  public static DiskWatchdog of(List<Path> folders) {
    return new DiskWatchdog(
        () -> folders.forEach(DiskProbe::awaitAnswerOf), LIMIT, () -> halt(folders));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** The log may be on the same disk, and so may whatever an orderly exit deletes. */
  private static void halt(List<Path> folders) {
    Daemons.start(
        "last-words",
        () ->
            LoggerFactory.getLogger(DiskWatchdog.class)
                .error("A disk of {} hangs, so this process ends.", folders));
    LockSupport.parkNanos(TIME_TO_LOG.toNanos());
    Runtime.getRuntime().halt(HUNG);
  }
}
