package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An error that may pass must not be taken for damage. */
class LocalFilesTest {
  @TempDir Path folder;
  private Path file;

  @BeforeEach
  void writeTheFile() throws IOException {
    file = Files.write(folder.resolve("file"), new byte[] {1, 2, 3});
  }

  @Test
  void aFailedOpenIsNoDamage() {
    LocalFiles.Opener failing =
        path -> {
          throw new FileNotFoundException(path + " (Input/output error)");
        };

    assertThatThrownBy(() -> new LocalFiles.Reader("file", file, failing).close())
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void aFailedReadIsRepeated() {
    assertThat(readWithErrors(2)).containsExactly(2, 3);
  }

  @Test
  void aReadThatKeepsFailingIsDamage() {
    assertThatThrownBy(() -> readWithErrors(Integer.MAX_VALUE))
        .isInstanceOf(DamagedFileException.class);
  }

  private byte[] readWithErrors(int errors) {
    LocalFiles.Opener flaky =
        path ->
            new RandomAccessFile(path.toFile(), "r") {
              private int reads;

              @Override
              public int read(byte[] into, int offset, int length) throws IOException {
                int read = super.read(into, offset, length);
                if (reads++ < errors) {
                  throw new IOException("Input/output error");
                }
                return read;
              }
            };
    byte[] bytes = new byte[2];
    try (LocalFiles.Reader reader = new LocalFiles.Reader("file", file, flaky)) {
      reader.read(1, bytes, 0, bytes.length);
    }
    return bytes;
  }
}
