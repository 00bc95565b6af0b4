package dev.deltaforge.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LatestTest {
  @Test
  void nobodyGetsALookThatBeganBeforeItAsked() throws Exception {
    var head = new AtomicLong();
    Supplier<Long> slowLook =
        () -> {
          long seen = head.get();
          LockSupport.parkNanos(100_000);
          return seen;
        };
    ExecutorService pool = Executors.newFixedThreadPool(8);
    try (var latest = new Latest<>(slowLook, Duration.ofHours(1))) {
      Callable<Boolean> seesOwnWrite = () -> head.incrementAndGet() <= latest.get();

      for (Future<Boolean> seen : pool.invokeAll(Collections.nCopies(2000, seesOwnWrite))) {
        assertThat(seen.get()).isTrue();
      }
    } finally {
      pool.shutdown();
    }
  }
}
