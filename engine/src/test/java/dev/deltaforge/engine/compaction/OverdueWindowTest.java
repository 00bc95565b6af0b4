package dev.deltaforge.engine.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.input.CompactionBudget;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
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

  @Test
  void changesThatStartBeforeAWindowAreNotJudgedWithoutTheRowsThatTheyChange() {
    List<Segment> segments = new ArrayList<>();
    for (int partition = 496; partition < 504; partition++) {
      segments.add(new Segment("base", 0, 0, 1, partition, partition, 99, 99, new Digest(99, 0)));
    }
    // Half of their rows are retractions, so by themselves they seem to cancel.
    segments.addAll(List.of(segment(496, 503), segment(496, 503)));
    var window = new OverdueWindow(500, 999, 1);
    State part = window.partOf(new State(Map.of("set", segments), Map.of(), Map.of()));
    IntFunction<List<CompactionJob>> overdueFrom =
        first ->
            CompactionPolicy.OVERDUE.choose(
                part,
                first,
                JobLimits.of(new CompactionBudget(1 << 30, 1 << 30, new Shards(1, PARTITIONS))),
                Thresholds.Compaction.DEFAULT);

    assertThat(overdueFrom.apply(0)).isNotEmpty();
    assertThat(overdueFrom.apply(window.first())).isEmpty();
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
