package dev.deltaforge.formats.source;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies a stream to the temporary folder, whose faults are not the fault of the stream's data. */
final class TemporaryCopy {
  private static final int BUFFER_BYTES = 64 << 10;

  private TemporaryCopy() {}

  /** Returns a file that vanishes when it is closed. Throws {@code IOException} only from reads. */
  static SeekableByteChannel of(InputStream in) throws IOException {
    SeekableByteChannel copy = create();
    try {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int count; (count = in.read(buffer)) >= 0; ) {
        write(copy, ByteBuffer.wrap(buffer, 0, count));
      }
      return copy;
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  private static SeekableByteChannel create() {
    try {
      return Files.newByteChannel(
          Files.createTempFile(folder(), "deltaforge-", ".copy"), READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  private static void write(SeekableByteChannel copy, ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        copy.write(bytes);
      }
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  private static Path folder() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  private static DeltaForgeException unavailable(IOException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot copy a file of the batch to %s: %s. None of the batch was accepted. Make room there, and send it again."
            .formatted(folder(), cause),
        cause);
  }
}
