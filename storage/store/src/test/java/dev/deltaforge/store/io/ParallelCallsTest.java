package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParallelCallsTest {
  @Test
  void aCallerThatGetsNoThreadMakesTheCallsItself() {
    var calls = new ParallelCalls(work -> new Thread(work).start(), 2);
    List<Integer> results = new ArrayList<>();

    NoThreads.forAMoment(() -> results.addAll(calls.each(List.of(1, 2, 3), it -> 2 * it)));

    assertThat(results).containsExactly(2, 4, 6);
  }
}
