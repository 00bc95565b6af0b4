package dev.deltaforge.engine.watch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapUseTest {
  private static final int LAST_BYTES = 8 << 20;

  @Test
  void aTaskIsNotBlamedIfARequestMayHaveFilledTheHeap() throws Exception {
    HeapUse start = HeapUse.afterCollecting();
    HeapUse nearlyFull =
        new HeapUse(
            Heap.ROOMY_BYTES - LAST_BYTES,
            start.ownBytes(),
            start.othersBytes(),
            start.fullCollections(),
            start.requests());
    ExecutorService requests = Executors.newSingleThreadExecutor();
    try {
      assertThat(requests.submit(() -> new byte[2 * LAST_BYTES]).get()).isNotEmpty();

      assertThat(nearlyFull.verdictOn(new OutOfHeapException("count", "red", null)).code())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    } finally {
      requests.shutdown();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, UNAVAILABLE", "1000, USER_CODE"})
  void requestsThatHaveEndedCountByTheLargest(int count, ErrorCode verdict) throws Exception {
    HeapUse start = HeapUse.afterCollecting();
    HeapUse nearlyFull =
        new HeapUse(
            Heap.ROOMY_BYTES - 4 * LAST_BYTES,
            start.ownBytes(),
            start.othersBytes(),
            start.fullCollections(),
            start.requests());
    ExecutorService thread = Executors.newSingleThreadExecutor();
    try (var unused = start.requests()) {
      for (int i = 0; i < count; i++) {
        Runnable end = thread.submit(RequestGarbage::beginRequest).get();
        assertThat(thread.submit(() -> new byte[8 * LAST_BYTES / count]).get()).isNotEmpty();
        thread.submit(end).get();
      }

      assertThat(nearlyFull.verdictOn(new OutOfHeapException("count", "red", null)).code())
          .isEqualTo(verdict);
    } finally {
      thread.shutdown();
    }
  }
}
