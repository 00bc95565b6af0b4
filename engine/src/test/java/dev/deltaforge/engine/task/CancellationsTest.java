package dev.deltaforge.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CancellationsTest {
  private final Cancellations leader = new Cancellations();

  @Test
  void aLateCopySparesWhatBeganSince() {
    long seen = leader.lastBegun();

    assertThat(stopsARun(seen)).isFalse();
  }

  @Test
  void aNumberOfAnotherLeaderNamesNothing() {
    for (int i = 0; i < 20; i++) {
      assertThat(stopsARun(new Cancellations().lastBegun())).isFalse();
    }
  }

  @Test
  void whatHadBegunIsStopped() {
    leader.during(
        "run",
        () -> {
          long seen = leader.lastBegun();
          var cancel = CompletableFuture.runAsync(() -> leader.cancelUpTo(seen));
          while (!Cancellations.isCancelledOnThisThread()) {
            assertThat(cancel).isNotDone();
            Thread.yield();
          }
          return null;
        });
  }

  private boolean stopsARun(long seen) {
    return leader.during(
        "run", () -> !leader.cancelUpTo(seen).isEmpty() || Cancellations.isCancelledOnThisThread());
  }
}
