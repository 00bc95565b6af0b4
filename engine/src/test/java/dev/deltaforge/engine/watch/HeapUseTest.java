package dev.deltaforge.engine.watch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class HeapUseTest {
  private static final int LAST_BYTES = 8 << 20;

  @Test
  void aTaskIsNotBlamedIfARequestMayHaveFilledTheHeap() throws Exception {
    HeapUse start = HeapUse.afterCollecting();
    HeapUse nearlyFull =
        new HeapUse(Heap.ROOMY_BYTES - LAST_BYTES, start.ownBytes(), start.othersBytes());
    ExecutorService requests = Executors.newSingleThreadExecutor();
    try {
      assertThat(requests.submit(() -> new byte[2 * LAST_BYTES]).get()).isNotEmpty();

      assertThat(nearlyFull.verdictOn(new OutOfHeapException("count", "red", null)).code())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    } finally {
      requests.shutdown();
    }
  }
}
