package dev.deltaforge.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.NoThreads;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RecentVersionTest {
  @Test
  void theHeadIsFollowedAfterAMomentWithoutThreads() throws Exception {
    var prepared = new CompletableFuture<Version>();
    var head =
        new RecentVersion.Head() {
          @Override
          public Version version() {
            return Version.empty(Instant.EPOCH);
          }

          @Override
          public void awaitAfter(long number, Duration most) throws InterruptedException {
            Thread.sleep(most.toMillis());
          }
        };

    try (var recent = new RecentVersion(head, prepared::complete, () -> 0)) {
      NoThreads.forAMoment(recent::keepFollowing);
      recent.keepFollowing();

      prepared.get(20, TimeUnit.SECONDS);
    }
  }

  @Test
  void stalenessCountsFromWhenTheStorageWasAskedAndNotFromItsAnswer() throws Exception {
    var clock = new AtomicLong();
    var confirmed = new CountDownLatch(1);
    var end = new CountDownLatch(1);
    var slowHead =
        new RecentVersion.Head() {
          @Override
          public Version version() {
            clock.addAndGet(RecentVersion.MOST_STALE.toNanos() - 1);
            return Version.empty(Instant.EPOCH);
          }

          @Override
          public void awaitAfter(long number, Duration most) throws InterruptedException {
            confirmed.countDown();
            end.await();
          }
        };

    try (var recent = new RecentVersion(slowHead, version -> {}, clock::get)) {
      assertThat(recent.known(1)).isEmpty();
      confirmed.await();
      assertThat(recent.known(0)).isPresent();
      assertThat(recent.known(1)).isEmpty();

      clock.incrementAndGet();
      assertThat(recent.known(0)).isEmpty();
    } finally {
      end.countDown();
    }
  }
}
