package dev.deltaforge.spark.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskOrderTest {
  @Test
  void largeShardsStartFirstAndThenEachWorkersFirst() {
    var order = new TaskOrder(6, /* shardsPerWorker= */ 2);
    for (int sender = 0; sender < 6; sender++) {
      order.add(Traffic.of(Map.of(0, 100L, 1, 130L, 2, 100L, 3, 160L, 4, 100L, 5, 170L)));
    }

    assertThat(IntStream.range(0, 6).boxed().sorted(order.ofShards()))
        .containsExactly(5, 3, 0, 2, 4, 1);
  }
}
