package dev.deltaforge.spark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleHeapTest {
  private long held;
  private long needed;
  private int collections;
  private final IdleHeap heap =
      new IdleHeap(
          () -> held,
          2000,
          () -> {
            collections++;
            held = needed;
          });

  @Test
  void eachLargeRunIsFollowedByOneCollectionAndASmallRunByNone() {
    needed = 500;
    assertThat(collectionsAfter(900, 1900, 500, 900, 1900)).isEqualTo(2);
  }

  @Test
  void aHeapThatStaysLargeIsNotCollectedAgainAndAgain() {
    needed = 1500;
    assertThat(collectionsAfter(1600, 1500, 1600)).isEqualTo(1);
  }

  private int collectionsAfter(long... sizes) {
    for (long size : sizes) {
      held = size;
      heap.shrinkIfLarge();
    }
    return collections;
  }
}
