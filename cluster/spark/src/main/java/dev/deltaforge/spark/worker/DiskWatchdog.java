package dev.deltaforge.spark.worker;

import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.DiskProbe;
import dev.deltaforge.store.io.ProgressDeadline;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Ends an executor whose scratch disk hangs. Its heartbeats would go on, and speculation does not
 * get past it if it has most of a stage's tasks, or a {@link CallLease}.
 */
final class DiskWatchdog implements AutoCloseable {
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

  static DiskWatchdog of(Path scratch) {
    return new DiskWatchdog(() -> DiskProbe.awaitAnswerOf(scratch), LIMIT, () -> halt(scratch));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** The log may be on the same disk, and so may whatever an orderly exit deletes. */
  private static void halt(Path scratch) {
    Daemons.start(
        "last-words",
        () ->
            LoggerFactory.getLogger(DiskWatchdog.class)
                .error("The disk of {} hangs, so this executor ends.", scratch));
    LockSupport.parkNanos(TIME_TO_LOG.toNanos());
    Runtime.getRuntime().halt(1);
  }
}
