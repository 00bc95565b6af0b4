package dev.deltaforge.engine.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TaskHostTest {
  @Test
  void workThatIsWorthTwoShardsGetsFour() {
    assertThat(
            LongStream.of(0, 1023, 1024, 4095, 4096).map(kib -> TaskHost.shards(8, kib << 10, 64)))
        .containsExactly(1L, 1L, 4L, 4L, 8L);
  }

  @Test
  void smallWorkGetsNoMoreShardsThanThereAreThreadsOrPartitions() {
    assertThat(TaskHost.shards(1, 1 << 20, 64)).isEqualTo(1);
    assertThat(TaskHost.shards(3, 1 << 20, 64)).isEqualTo(3);
    assertThat(TaskHost.shards(8, 1 << 20, 2)).isEqualTo(2);
  }
}
