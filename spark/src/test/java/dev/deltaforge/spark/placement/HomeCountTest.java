package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.model.State;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class HomeCountTest {
  private static final long GIB = 1L << 30;

  private final HomeCount homes = new HomeCount(OptionalInt.empty(), 8 * GIB, HomeCount.FEWEST);

  @Test
  void homesGrowWithTheStore() {
    assertThat(homes.workersFor(State.EMPTY)).isEqualTo(32);
    assertThat(homes.workersFor(373 * GIB)).isEqualTo(128);
    assertThat(homes.workersFor(120_000 * GIB)).isGreaterThan(10_000);
  }

  @Test
  void aStoreThatHoversAtAStepKeepsItsHomes() {
    assertThat(homes.workersFor(511 * GIB)).isEqualTo(128);
    assertThat(homes.workersFor(513 * GIB)).isEqualTo(256);
    assertThat(homes.workersFor(511 * GIB)).isEqualTo(256);
    assertThat(homes.workersFor(400 * GIB)).isEqualTo(128);
  }

  @Test
  void anOperatorsNumberWins() {
    assertThat(new HomeCount(OptionalInt.of(5), 8 * GIB, HomeCount.FEWEST).workersFor(373 * GIB))
        .isEqualTo(5);
  }
}
