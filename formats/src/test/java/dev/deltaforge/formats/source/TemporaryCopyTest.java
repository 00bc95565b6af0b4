package dev.deltaforge.formats.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalCipher;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryCopyTest {
  @Test
  void underEncryptionItIsNotInTheClear(@TempDir Path folder) throws IOException {
    byte[] bytes = "secret ".repeat(20_000).getBytes(UTF_8);
    FileChannel file = FileChannel.open(folder.resolve("copy"), CREATE, READ, WRITE);
    LocalCipher.turnOn();

    try (var copy = TemporaryCopy.of(new ByteArrayInputStream(bytes), file)) {
      assertThat(Files.readString(folder.resolve("copy"), ISO_8859_1)).doesNotContain("secret");
      assertThat(Channels.newInputStream(copy).readAllBytes()).isEqualTo(bytes);
    } finally {
      System.clearProperty(LocalCipher.PROPERTY);
    }
  }

  @Test
  void aFlippedBitIsAFaultOfTheMachine(@TempDir Path folder) throws IOException {
    byte[] bytes = new byte[200_000];
    new Random(1).nextBytes(bytes);
    FileChannel file = FileChannel.open(folder.resolve("copy"), CREATE, READ, WRITE);

    try (var copy = TemporaryCopy.of(new ByteArrayInputStream(bytes), file)) {
      assertThat(Channels.newInputStream(copy.position(7)).readAllBytes())
          .isEqualTo(Arrays.copyOfRange(bytes, 7, bytes.length));
      file.write(ByteBuffer.wrap(new byte[] {(byte) (bytes[70_000] ^ 1)}), 70_000);

      assertThatThrownBy(() -> Channels.newInputStream(copy.position(0)).readAllBytes())
          .isInstanceOfSatisfying(
              DeltaForgeException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }
}
