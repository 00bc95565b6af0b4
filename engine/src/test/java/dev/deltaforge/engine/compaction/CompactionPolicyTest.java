package dev.deltaforge.engine.compaction;

import static dev.deltaforge.engine.compaction.CompactionPolicy.OVERDUE;
import static dev.deltaforge.engine.compaction.CompactionPolicy.WORTHWHILE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
  private final Random random = new Random(1);

  @Test
  void threeHundredTicksInAnyShardsLeaveFewOverlapsAndNoRunEverCompacts() {
    SimulatedStore store = new SimulatedStore(1, 2000, () -> 1 << random.nextInt(6));
    long fresh = store.diskBytes();
    long written = 0;
    long compacted = 0;
    for (int tick = 0; tick < 300; tick++) {
      long bytes = store.tick(1);
      assertThat(store.compact(OVERDUE, Compactor.budgetFor(bytes))).isZero();
      written += bytes;
      compacted += compactWhileIdle(store, bytes);
    }

    assertThat(store.meanDepth()).isLessThan(8);
    assertThat(compacted).isLessThan(6 * written);
    assertThat(store.diskBytes()).isLessThan(2 * fresh);
  }

  @Test
  void withNoIdleTimeOverlapsAndDiskStayBounded() {
    SimulatedStore store = new SimulatedStore(1, 64, () -> 1 << random.nextInt(6));
    long fresh = store.diskBytes();
    for (int tick = 0; tick < 300; tick++) {
      store.compact(OVERDUE, Compactor.budgetFor(store.tick(1)));
      assertThat(store.greatestDepth()).isLessThan(30);
    }

    assertThat(store.diskBytes()).isLessThan(2 * fresh);
  }

  @Test
  void aMassDeletionIsReclaimedOnceItsVersionsExpire() {
    SimulatedStore store = new SimulatedStore(1, 64, () -> 8);
    long fresh = store.diskBytes();

    compactWhileIdle(store, store.delete(0.8));
    for (int version = 0; version < 48; version++) {
      compactWhileIdle(store, store.tick(0.01));
    }

    assertThat(store.diskBytes()).isLessThan(fresh / 4);
  }

  @Test
  void aTickRightAfterAStormCompactsNoMoreThanOneJobBeyondItsOwnBudget() {
    SimulatedStore store = new SimulatedStore(10, 2000, () -> 8);
    store.delete(0.9);

    long compacted = store.compact(OVERDUE, Compactor.budgetFor(store.tick(1)));

    assertThat(compacted).isPositive().isLessThan(store.state().bytes() / 100);
  }

  private static long compactWhileIdle(SimulatedStore store, long bytesWritten) {
    long compacted = 0;
    for (long round = -1; round != 0; compacted += round) {
      round = store.compact(WORTHWHILE, Compactor.budgetFor(bytesWritten) - compacted);
    }
    return compacted;
  }
}
