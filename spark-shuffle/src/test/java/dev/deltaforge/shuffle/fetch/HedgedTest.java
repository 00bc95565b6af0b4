package dev.deltaforge.shuffle.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.shuffle.fetch.Hedged.Patience;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Races whose ways are started but never run, as if every link were silent. */
class HedgedTest {
  private static final Duration NEVER = Duration.ofDays(1);
  private static final int WAYS = 3;

  @Test
  void onlyARaceWithAPermitHedgesEarlyAndItGivesThePermitBack() throws Exception {
    Patience patience = new Patience(Duration.ZERO, NEVER);
    Semaphore one = new Semaphore(1);

    assertThat(waysStarted(patience, new Semaphore(0))).isEqualTo(1);
    assertThat(waysStarted(patience, one)).isEqualTo(WAYS);
    assertThat(one.availablePermits()).isEqualTo(1);
  }

  @Test
  void aLongSilenceIsHedgedWithoutAPermit() throws Exception {
    assertThat(waysStarted(new Patience(NEVER, Duration.ZERO), new Semaphore(0))).isEqualTo(WAYS);
  }

  @Test
  void eachHedgeAfterTheSecondWaitsTwiceAsLong() {
    Patience patience = new Patience(Duration.ofSeconds(1), NEVER);

    assertThat(IntStream.rangeClosed(1, 4).mapToLong(ways -> patience.slowWith(ways).toSeconds()))
        .containsExactly(1L, 1L, 2L, 4L);
  }

  /** Gives the race enough turns to start all its ways. */
  private static int waysStarted(Patience patience, Semaphore permits) throws InterruptedException {
    List<Runnable> started = new ArrayList<>();
    AtomicInteger turns = new AtomicInteger();
    new Hedged(started::add, patience, permits)
        .run(Collections.nCopies(WAYS, new Silent()), () -> turns.getAndIncrement() <= WAYS);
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
