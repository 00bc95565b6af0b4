package dev.deltaforge.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.NoThreads;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CoalescingReaderTest {
  @Test
  void readsGoOnAfterAMomentWithoutThreads() throws Exception {
    try (var reader = new CoalescingReader<>(() -> 7, Duration.ofSeconds(20))) {
      NoThreads.forAMoment(reader::soon);

      assertThat(reader.get()).isEqualTo(7);
    }
  }

  @Test
  void aSlowLookDoesNotHoldUpTheNext() throws Exception {
    var looks = new AtomicLong();
    var begun = new CompletableFuture<Void>();
    var release = new CompletableFuture<Long>();
    Supplier<Long> firstHangs =
        () -> {
          long number = looks.incrementAndGet();
          return begun.complete(null) ? release.join() : number;
        };
    try (var reader = new CoalescingReader<>(firstHangs, Duration.ofSeconds(30))) {
      var first = new FutureTask<>(reader::get);
      new Thread(first).start();
      begun.join();

      assertThat(reader.get()).isEqualTo(2);

      release.complete(1L);
      assertThat(first.get()).isEqualTo(1);
    }
  }

  @Test
  void nobodyGetsALookThatBeganBeforeItAsked() throws Exception {
    var head = new AtomicLong();
    Supplier<Long> slowRead =
        () -> {
          long seen = head.get();
          LockSupport.parkNanos(100_000);
          return seen;
        };
    ExecutorService pool = Executors.newFixedThreadPool(8);
    try (var reader = new CoalescingReader<>(slowRead, Duration.ofHours(1))) {
      Callable<Boolean> seesOwnWrite = () -> head.incrementAndGet() <= reader.get();

      for (Future<Boolean> seen : pool.invokeAll(Collections.nCopies(2000, seesOwnWrite))) {
        assertThat(seen.get()).isTrue();
      }
    } finally {
      pool.shutdown();
    }
  }
}
