package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundPlacementTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 2, 1", "8, 8, 6", "100, 10, 75", "100, 40, 60", "100, 60, 75"})
  void backgroundWorkLeavesAQuarterOfTheCoresOrAllOfAFewPreferredWorkers(
      int cores, int preferredWorkers, int shards) {
    assertThat(new Capacity(cores, cores, preferredWorkers, 1).backgroundShards(1800))
        .isEqualTo(shards);
  }

  @Test
  void thePreferredWorkersComeLastAndGiveUpTheirCoresInTurn() {
    List<Worker> workers =
        List.of(worker("a"), worker("b"), worker("c"), new Worker("away", "away", 2, List.of()));

    BackgroundPlacement background = new BackgroundPlacement(workers, Set.of("a", "b"));

    assertThat(IntStream.range(0, 6).mapToObj(shard -> background.executors(shard).get(0)))
        .containsExactly("c", "c", "a", "b", "a", "b");
    assertThat(background.reachesPreferred(2)).isFalse();
    assertThat(background.reachesPreferred(3)).isTrue();
  }

  private static Worker worker(String name) {
    return new Worker(name, name, 2, List.of(name));
  }
}
