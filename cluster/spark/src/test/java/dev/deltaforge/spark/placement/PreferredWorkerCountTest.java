package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreferredWorkerCountTest {
  private static final long GIB = 1L << 30;

  private final PreferredWorkerCount preferredWorkers =
      new PreferredWorkerCount(OptionalInt.empty(), 8 * GIB, PreferredWorkerCount.FEWEST);

  @Test
  void preferredWorkersGrowWithTheStore() {
    assertThat(preferredWorkers.workersFor(State.EMPTY)).isEqualTo(32);
    assertThat(preferredWorkers.workersFor(373 * GIB)).isEqualTo(128);
    assertThat(preferredWorkers.workersFor(120_000 * GIB)).isGreaterThan(10_000);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "small records, 400, 700, 128",
    "the same once compacted, 400, 250, 128",
    "bodies in blob files, 8000, 200, 128",
    "state that outgrows its input, 10, 2000, 256"
  })
  void theInputCountsWithinAFactorOfTwoOfTheSegments(
      String what, long input, long segments, int workers) {
    var segment = new Segment("a", 0, 0, 10, 0, 0, 1, segments * GIB, Digest.EMPTY);
    var state = new State(Map.of("set", List.of(segment)), Map.of(), Map.of());
    CostModel costs = CostModel.of(state, "job").remapped(new InputVolume(input * GIB, 1));

    assertThat(preferredWorkers.workersFor(costs.savedIn(state))).isEqualTo(workers);
  }

  @Test
  void aStoreThatHoversAtAStepKeepsItsPreferredWorkers() {
    assertThat(preferredWorkers.workersFor(511 * GIB)).isEqualTo(128);
    assertThat(preferredWorkers.workersFor(513 * GIB)).isEqualTo(256);
    assertThat(preferredWorkers.workersFor(511 * GIB)).isEqualTo(256);
    assertThat(preferredWorkers.workersFor(400 * GIB)).isEqualTo(128);
  }

  @Test
  void anOperatorsNumberWins() {
    assertThat(
            new PreferredWorkerCount(OptionalInt.of(5), 8 * GIB, PreferredWorkerCount.FEWEST)
                .workersFor(373 * GIB))
        .isEqualTo(5);
  }
}
