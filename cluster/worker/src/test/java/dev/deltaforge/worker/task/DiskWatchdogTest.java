package dev.deltaforge.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class DiskWatchdogTest {
  @Test
  void aDiskThatStopsAnsweringIsReported() {
    var answers = new Semaphore(3);
    var reported = new CompletableFuture<Void>();
    Runnable onHang =
        () -> {
          if (answers.availablePermits() == 0) {
            reported.complete(null);
          }
        };
    try (var unused =
        new DiskWatchdog(answers::acquireUninterruptibly, Duration.ofMillis(200), onHang)) {
      assertThat(reported).succeedsWithin(Duration.ofMinutes(1));
    } finally {
      answers.release();
    }
  }
}
