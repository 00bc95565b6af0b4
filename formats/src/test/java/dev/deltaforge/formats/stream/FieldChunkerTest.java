package dev.deltaforge.formats.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.formats.json.NamedValue;
import dev.deltaforge.formats.stream.Chunker.Chunk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Records that are split into fields count against the same memory budget as lines. */
class FieldChunkerTest {
  private static final String OVERLOADED = "Too many batches";

  private final BufferPool buffers =
      new BufferPool(9 << 20, Duration.ZERO, HeapLimits.ofThisProcess());

  @Test
  void chunkHoldsItsShareUntilItIsClosed() {
    Chunk first = chunkOfPages(1000, 8);

    assertThat(first.length()).isBetween(1, 8 << 20);
    assertThatThrownBy(() -> chunkOfPages(1000, 2)).hasMessageStartingWith(OVERLOADED);
    first.close();
    chunkOfPages(1000, 8).close();
  }

  @Test
  void oneChunkAtATimeMayOutgrowItsShare() {
    Chunk giant = chunkOfPages(4 << 20, 2);

    assertThatThrownBy(() -> chunkOfPages(4 << 20, 2)).hasMessageStartingWith(OVERLOADED);
    giant.close();
    chunkOfPages(10 << 20, 8).close();
  }

  @Test
  void largeChunkDisplacesAllTheIdleArraysWhoseRoomItTakes() {
    List<BufferPool.Loan> loans = List.of(buffers.borrow(2), buffers.borrow(2), buffers.borrow(2));
    List<byte[]> arrays = loans.stream().map(loan -> loan.bytes).toList();
    loans.forEach(BufferPool.Loan::close);

    chunkOfPages(1000, 8).close();

    assertThat(arrays.indexOf(buffers.borrow(2).bytes)).isEqualTo(-1);
  }

  private Chunk chunkOfPages(int pageBytes, int mib) {
    FieldChunker.Records endless =
        new FieldChunker.Records() {
          @Override
          public List<NamedValue> next(Runnable outgrow) {
            return List.of(NamedValue.ofText("html", new byte[pageBytes]));
          }

          @Override
          public long bytesForNext() {
            return 0;
          }

          @Override
          public void close() {}
        };
    return new FieldChunker(() -> endless, any -> true, buffers, BufferPool.Borrower.FILE)
        .next(mib);
  }
}
