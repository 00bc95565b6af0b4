package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Machines.Slow;
import dev.deltaforge.protocol.Machines.Straggler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private final Stragglers stragglers = new Stragglers();

  @Test
  void aFrozenMachineIsNamedWhileItsAttemptRunsAndOnlyUntilTheStageEnds() {
    IntStream.range(0, 1000).forEach(task -> start(0, task, 0));
    IntStream.range(1, 1000).forEach(task -> stragglers.ended(0, task, true, 400));

    assertThat(stragglers.running()).isOne();
    assertThat(stragglers.slowAt(1000)).isEmpty();
    assertThat(stragglers.slowAt(3400))
        .containsExactly(new Slow("host0", 1, 1, 3, new Straggler("stage 0", 3.4, 0.4)));

    stragglers.settle(4400);
    stragglers.ended(0, 0, false, 60_000);
    assertThat(stragglers.slowAt(90_000)).extracting(Slow::delayS).containsExactly(4.0);
    assertThat(stragglers.running()).isZero();
  }

  @Test
  void neitherOneQuickTaskNorANewWaveMakesTheOthersLookSlow() {
    IntStream.range(0, 100).forEach(task -> start(0, task, 0));
    stragglers.ended(0, 0, true, 100);
    assertThat(stragglers.slowAt(50_000)).isEmpty();

    IntStream.range(1, 100).forEach(task -> stragglers.ended(0, task, true, 60_000));
    IntStream.range(100, 300).forEach(task -> start(0, task, 60_000));
    assertThat(stragglers.slowAt(60_100)).isEmpty();
  }

  @Test
  void aMachinesDelayAddsUpOverStagesAndCountsAttemptsThatFailed() {
    for (int stage = 0; stage < 3; stage++) {
      for (int task = 0; task < 5; task++) {
        start(stage, task, 0);
        stragglers.ended(stage, task, task != 2, task == 2 ? 2000 + 2000 * stage : 2000);
      }
      stragglers.settle(10_000);
    }

    assertThat(stragglers.slowAt(10_000))
        .containsExactly(new Slow("host2", 3, 2, 6, new Straggler("stage 2", 6, 2)));
  }

  private void start(int stage, int task, long atMillis) {
    stragglers.started(stage, "stage " + stage, task, "host" + task, atMillis);
  }
}
