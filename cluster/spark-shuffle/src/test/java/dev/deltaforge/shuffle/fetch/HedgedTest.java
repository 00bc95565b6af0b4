package dev.deltaforge.shuffle.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.shuffle.fetch.Hedged.Delays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transfers whose attempts are started but never run, as if every link were silent. */
class HedgedTest {
  private static final Duration NEVER = Duration.ofDays(1);
  private static final int ATTEMPTS = 3;

  @Test
  void onlyATransferWithAPermitHedgesEarlyAndItGivesThePermitBack() throws Exception {
    Delays delays = new Delays(Duration.ZERO, NEVER);
    Semaphore one = new Semaphore(1);

    assertThat(attemptsStarted(delays, new Semaphore(0))).isEqualTo(1);
    assertThat(attemptsStarted(delays, one)).isEqualTo(ATTEMPTS);
    assertThat(one.availablePermits()).isEqualTo(1);
  }

  @Test
  void aLongSilenceIsHedgedWithoutAPermit() throws Exception {
    assertThat(attemptsStarted(new Delays(NEVER, Duration.ZERO), new Semaphore(0)))
        .isEqualTo(ATTEMPTS);
  }

  @Test
  void eachHedgeAfterTheSecondWaitsTwiceAsLong() {
    Delays delays = new Delays(Duration.ofSeconds(1), NEVER);

    assertThat(
            IntStream.rangeClosed(1, 4)
                .mapToLong(attempts -> delays.slowWith(attempts).toSeconds()))
        .containsExactly(1L, 1L, 2L, 4L);
  }

  /** Gives the transfer enough turns to start all its attempts. */
  private static int attemptsStarted(Delays delays, Semaphore permits) throws InterruptedException {
    List<Runnable> started = new ArrayList<>();
    AtomicInteger turns = new AtomicInteger();
    new Hedged(started::add, delays, permits)
        .run(
            Collections.nCopies(ATTEMPTS, new Silent()), () -> turns.getAndIncrement() <= ATTEMPTS);
    return started.size();
  }

  private record Silent() implements Attempt {
    @Override
    public Peer peer() {
      return new Peer("silent", "silent.example", 7);
    }

    @Override
    public Download take(BooleanSupplier wanted) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isMoving() {
      return false;
    }
  }
}
