package dev.deltaforge.formats.source;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads a local file, and reports a failure as {@code UNAVAILABLE}. To a parser, an {@link
 * IOException} would mean that the file's content is bad.
 */
record LocalReads(String name) {
  private interface Read<T> {
    T make() throws IOException;
  }

  InputStream stream() {
    return new FilterInputStream(read(() -> new FileInputStream(name))) {
      @Override
      public int read() {
        return LocalReads.this.read(in::read);
      }

      @Override
      public int read(byte[] into, int offset, int length) {
        return LocalReads.this.read(() -> in.read(into, offset, length));
      }
    };
  }

  SeekableByteChannel channel() {
    SeekableByteChannel file = read(() -> Files.newByteChannel(Path.of(name)));
    return new ReadOnlyChannel() {
      @Override
      public int read(ByteBuffer into) {
        return LocalReads.this.read(() -> file.read(into));
      }

      @Override
      public long size() {
        return LocalReads.this.read(file::size);
      }

      @Override
      public long position() throws IOException {
        return file.position();
      }

      @Override
      public SeekableByteChannel position(long to) throws IOException {
        file.position(to);
        return this;
      }

      @Override
      public boolean isOpen() {
        return file.isOpen();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private <T> T read(Read<T> read) {
    try {
      return read.make();
    } catch (IOException e) {
      throw failure(name, e);
    }
  }

  static DeltaForgeException failure(String name, IOException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot read %s (%s). None of the batch was accepted. Try again.".formatted(name, cause),
        cause);
  }
}
