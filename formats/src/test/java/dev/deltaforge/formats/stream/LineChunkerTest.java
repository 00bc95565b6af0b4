package dev.deltaforge.formats.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.formats.stream.Chunker.Chunk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineChunkerTest {
  @ParameterizedTest
  @CsvSource({"0, 6, 2", "3, 6, 2", "0, 2, 16", "1, 16, 2"})
  void aLongLineSurvivesAChangeOfTheChunksSize(int mibBefore, int firstMib, int laterMib)
      throws IOException {
    byte[] text =
        ("short\n".repeat((mibBefore << 20) / 6) + "x".repeat(17 << 20) + "\nlast\n")
            .getBytes(UTF_8);
    var buffers = new BufferPool(64 << 20, Duration.ZERO, HeapLimits.ofThisProcess());
    var read = new ByteArrayOutputStream();

    try (var chunker =
        new LineChunker(() -> new ByteArrayInputStream(text), buffers, BufferPool.Borrower.FILE)) {
      for (int mib = firstMib; chunker.hasNext(); mib = laterMib) {
        try (var chunk = (Chunk.Lines) chunker.next(mib)) {
          read.write(chunk.bytes(), 0, chunk.length());
        }
      }
      chunker.checkEnd();
    }

    assertThat(read.toByteArray()).isEqualTo(text);
  }
}
