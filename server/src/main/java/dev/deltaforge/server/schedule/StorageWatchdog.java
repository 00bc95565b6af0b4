package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader resign when the storage no longer answers it. A run would notice too, but a client
 * of HDFS tries for many minutes before it gives up. Periods are counted and not timed, so a pause
 * of the whole process is not blamed on the storage.
 */
final class StorageWatchdog implements AutoCloseable {
  static final Duration PERIOD = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(StorageWatchdog.class);

  /** Longer than a NameNode's failover, which is the same for every server. */
  private static final int SILENT_PERIODS = 12;

  private final Duration period;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicBoolean isAsking = new AtomicBoolean();
  private final AtomicInteger silence = new AtomicInteger();

  /**
   * @param hasRivals whether another server could lead. If not, the storage is left in peace
   * @param probe asks the storage something cheap, and may hang
   */
  StorageWatchdog(Duration period, BooleanSupplier hasRivals, Runnable probe, Runnable resign) {
    this.period = period;
    repeat(
        "storage-probe",
        () -> {
          if (hasRivals.getAsBoolean()) {
            isAsking.set(true);
            probe.run();
          }
          isAsking.set(false);
          silence.set(0);
        });
    repeat(
        "storage-watchdog",
        () -> {
          if (isAsking.get() && silence.incrementAndGet() == SILENT_PERIODS) {
            LOG.warn("The storage does not answer this server, so it lets another lead.");
            resign.run();
          }
        });
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void repeat(String name, Runnable step) {
    Runnable loop =
        () -> {
          try {
            while (!closed.await(period.toNanos(), TimeUnit.NANOSECONDS)) {
              attempt(step);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    DaemonThreads.named(name).newThread(loop).start();
  }

  private static void attempt(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.debug("The storage will be asked again.", e);
    }
  }
}
