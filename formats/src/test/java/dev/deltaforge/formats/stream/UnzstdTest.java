package dev.deltaforge.formats.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.stream.StreamCompression.Use;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnzstdTest {
  private static final byte[] TEXT = "text".getBytes(UTF_8);

  private final AtomicLong nanos = new AtomicLong();
  private final ZstdWindows windows =
      new ZstdWindows(1 << 27, () -> nanos.addAndGet(Duration.ofSeconds(15).toNanos()));

  @Test
  void longWindowsShareOneBudget() throws IOException {
    try (InputStream first = open(Use.UPLOAD, frame(27, TEXT))) {
      assertThat(first.read()).isEqualTo(TEXT[0]);

      assertOverloaded(frame(27, TEXT));
      assertThat(read(Use.UPLOAD, frame(23, TEXT))).isEqualTo(TEXT);
      assertThat(read(Use.PAGE, frame(27, TEXT))).isEqualTo(TEXT);
      assertThat(read(Use.FILE, frame(27, TEXT))).as("the first stands still").isEqualTo(TEXT);
    }
    assertThat(read(Use.UPLOAD, frame(27, TEXT))).isEqualTo(TEXT);
  }

  @Test
  void aLongWindowCountsBehindFramesOfEveryKind() throws IOException {
    byte[] mixed = new byte[1 << 20];
    new Random(0).nextBytes(mixed);
    Arrays.fill(mixed, 200_000, 700_000, (byte) 7);
    byte[] skippable = {0x53, 0x2A, 0x4D, 0x18, 2, 0, 0, 0, 9, 9};
    try (InputStream first = open(Use.UPLOAD, frame(24, TEXT))) {
      assertThat(first.read()).isEqualTo(TEXT[0]);

      for (byte[] before :
          List.of(
              skippable,
              frame(18, mixed),
              frame(25, mixed),
              Zstd.compress(mixed),
              Zstd.compress(mixed, 1),
              Zstd.compress(new byte[1000]),
              Zstd.compress(new byte[0]))) {
        assertThat(read(Use.UPLOAD, before, frame(26, TEXT))).endsWith(TEXT);
        assertOverloaded(before, frame(27, TEXT));
      }
    }
  }

  @Test
  void aLongWindowIsReadIfTheHeapIsLargeEnough() throws IOException {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    try (OutputStream out = new ZstdOutputStream(archive).setWindowLog(31)) {
      out.write("text".getBytes(UTF_8));
    }

    try (InputStream large = open(archive, 8L << 30);
        InputStream small = open(archive, 1L << 30)) {
      assertThat(large.readAllBytes()).asString(UTF_8).isEqualTo("text");
      assertThatThrownBy(small::readAllBytes).hasMessageContainingAll("--long=28", "-Xmx8g");
    }
  }

  private static InputStream open(ByteArrayOutputStream archive, long heapBytes)
      throws IOException {
    return new Unzstd(
        new ByteArrayInputStream(archive.toByteArray()),
        new HeapLimits(heapBytes).zstdWindow(),
        ZstdWindows.OF_THIS_PROCESS.open(Use.FILE));
  }

  private InputStream open(Use use, byte[]... frames) throws IOException {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    Stream.of(frames).forEach(archive::writeBytes);
    return new Unzstd(new ByteArrayInputStream(archive.toByteArray()), 1 << 27, windows.open(use));
  }

  private byte[] read(Use use, byte[]... frames) throws IOException {
    try (InputStream in = open(use, frames)) {
      return in.readAllBytes();
    }
  }

  private void assertOverloaded(byte[]... frames) {
    assertThatThrownBy(() -> read(Use.UPLOAD, frames))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
  }

  private static byte[] frame(int windowLog, byte[] content) throws IOException {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (var out = new ZstdOutputStream(frame).setWindowLog(windowLog).setChecksum(true)) {
      out.write(content);
    }
    return frame.toByteArray();
  }
}
