package dev.deltaforge.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkConf;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import org.junit.jupiter.api.Test;
import scala.Option;

class InMemoryShuffleTest {
  private static final long[] SIZES = {1, 0, 2, 1};

  private final InMemoryShuffle memory =
      new InMemoryShuffle(new SparkConf(false), new ConcurrentHashMap<>(), 10);

  @Test
  void servesOnePartitionOrARangeOfTheOutputThatWasAskedFor() throws IOException {
    memory.hold(0, 7, new byte[] {1, 2, 3, 4}, SIZES);
    memory.hold(1, 7, new byte[] {5, 6, 7, 8}, SIZES);

    assertThat(read(new ShuffleBlockId(0, 7, 2))).containsExactly(2, 3);
    assertThat(read(new ShuffleBlockId(0, 7, 1))).isEmpty();
    assertThat(read(new ShuffleBlockBatchId(1, 7, 1, 4))).containsExactly(6, 7, 8);
  }

  @Test
  void takesNoMoreThanItHasRoomForUntilSomeIsRemoved() {
    assertThat(memory.hold(0, 1, new byte[4], SIZES)).isTrue();
    assertThat(memory.hold(0, 2, new byte[4], SIZES)).isTrue();
    assertThat(memory.hold(0, 3, new byte[4], SIZES)).isFalse();

    memory.removeDataByMap(0, 1);

    assertThat(memory.hold(0, 4, new byte[4], SIZES)).isTrue();
    assertThat(memory.hold(0, 5, new byte[4], SIZES)).isFalse();
  }

  private byte[] read(BlockId block) throws IOException {
    return memory.getBlockData(block, Option.empty()).createInputStream().readAllBytes();
  }
}
