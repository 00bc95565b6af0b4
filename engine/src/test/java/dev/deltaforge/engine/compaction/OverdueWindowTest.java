package dev.deltaforge.engine.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverdueWindowTest {
  private static final int PARTITIONS = 1000;
  private static final State LARGE = stateOf(160_000);

  @Test
  void aSmallStateIsLookedAtWhole() {
    assertThat(OverdueWindow.of(stateOf(16_000), List.of(), PARTITIONS)).isEmpty();
  }

  @Test
  void aFewRunsLookAtEveryPartitionThatTheyWrite() {
    List<Segment> written = List.of(segment(0, 499), segment(500, 999));
    BitSet seen = new BitSet();
    State state = LARGE;
    for (int run = 0; run < 15; run++) {
      OverdueWindow window = OverdueWindow.of(state, written, PARTITIONS).orElseThrow();
      assertThat(window.partOf(state).segments("set")).hasSize(16_000);
      seen.set(window.first(), window.last() + 1);
      state = window.passedIn(state);
    }
    assertThat(seen.cardinality()).isEqualTo(PARTITIONS);
  }

  @Test
  void aRunOnOneKeyLooksAtItsPartition() {
    OverdueWindow window =
        OverdueWindow.of(LARGE, List.of(segment(42, 42)), PARTITIONS).orElseThrow();
    assertThat(42).isBetween(window.first(), window.last());
  }

  private static State stateOf(int segments) {
    List<Segment> all =
        IntStream.range(0, segments)
            .mapToObj(i -> segment(i % PARTITIONS, i % PARTITIONS))
            .toList();
    return new State(Map.of("set", all), Map.of(), Map.of());
  }

  private static Segment segment(int first, int last) {
    return new Segment("file", 0, 0, 1, first, last, 1, 1, Digest.EMPTY);
  }
}
