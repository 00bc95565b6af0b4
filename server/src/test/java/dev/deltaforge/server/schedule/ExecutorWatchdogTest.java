package dev.deltaforge.server.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.ExecutorWait;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExecutorWatchdogTest {
  private static final Duration TOO_LONG = ExecutorWatchdog.PATIENCE.plusSeconds(1);

  private long nanos;
  private boolean hasRivals = true;
  private final ExecutorWatchdog watchdog = new ExecutorWatchdog(() -> hasRivals, () -> nanos);
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final ExecutorWait wait = watchdog.during(end);

  @Test
  void aLeaderResignsOnceButInItsNextTermWaitsForASlowCluster() {
    assertThat(wait.goesOn(ExecutorWatchdog.PATIENCE)).isTrue();
    assertThat(wait.goesOn(TOO_LONG)).isFalse();
    assertThat(end).isDone();

    ExecutorWait next = watchdog.during(new CompletableFuture<>());
    assertThat(next.goesOn(TOO_LONG)).isTrue();

    nanos += ExecutorWatchdog.BETWEEN_RESIGNATIONS.toNanos();
    assertThat(next.goesOn(TOO_LONG)).isFalse();
  }

  @Test
  void theOnlyServerWaits() {
    hasRivals = false;

    assertThat(wait.goesOn(TOO_LONG)).isTrue();
  }

  @Test
  void nobodyWaitsAfterTheTerm() {
    end.complete(null);

    assertThat(wait.goesOn(Duration.ZERO)).isFalse();
  }
}
