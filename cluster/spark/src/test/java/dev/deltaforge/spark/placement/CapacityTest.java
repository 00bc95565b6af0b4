package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CapacityTest {
  private static final long BUILD = 400L << 30;

  @Test
  void noShardOfABuildHasTwiceThePartitionsOfAnother() {
    assertThat(shardsOn(490)).isEqualTo(2000);
    assertThat(shardsOn(250)).isEqualTo(1000);
    assertThat(shardsOn(16)).isEqualTo(128);
  }

  private static int shardsOn(int cores) {
    return new Capacity(cores, cores, 16 << 20).shards(BUILD, 2000);
  }
}
