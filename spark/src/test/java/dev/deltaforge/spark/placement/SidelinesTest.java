package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SidelinesTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 2, 1", "8, 8, 6", "100, 10, 75", "100, 40, 60", "100, 60, 75"})
  void backgroundWorkLeavesAQuarterOfTheCoresOrAllOfAFewHomes(int cores, int homes, int lanes) {
    assertThat(new Capacity(cores, cores, homes, 1).backgroundLanes(1800)).isEqualTo(lanes);
  }

  @Test
  void theHomesComeLastAndGiveUpTheirCoresInTurn() {
    List<Worker> workers =
        List.of(worker("a"), worker("b"), worker("c"), new Worker("away", "away", 2, List.of()));

    Sidelines sidelines = new Sidelines(workers, Set.of("a", "b"));

    assertThat(IntStream.range(0, 6).mapToObj(lane -> sidelines.executors(lane).get(0)))
        .containsExactly("c", "c", "a", "b", "a", "b");
    assertThat(sidelines.reachHomes(2)).isFalse();
    assertThat(sidelines.reachHomes(3)).isTrue();
  }

  private static Worker worker(String name) {
    return new Worker(name, name, 2, List.of(name));
  }
}
