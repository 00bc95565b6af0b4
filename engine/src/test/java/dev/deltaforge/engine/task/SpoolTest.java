package dev.deltaforge.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.io.LocalCipher;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  @TempDir Path folder;
  private final Random random = new Random(1);
  private final byte[] bytes = new byte[20_000];

  @Test
  void anyRangeOfASpilledBlockIsReadBack() {
    random.nextBytes(bytes);
    try (Spool spool = new Spool(folder, new AtomicLong())) {
      spool.add(new byte[77]);
      ShuffleBlock block = spool.add(bytes);
      for (int i = 0; i < 500; i++) {
        int from = i % 3 == 0 ? 4096 * random.nextInt(5) : random.nextInt(bytes.length + 1);
        int to = i % 2 == 0 ? bytes.length : random.nextInt(from, bytes.length + 1);
        byte[] read = new byte[3 + to - from];

        block.read(from, read, 3, to - from);

        assertThat(Arrays.copyOfRange(read, 3, read.length))
            .isEqualTo(Arrays.copyOfRange(bytes, from, to));
      }
    }
  }

  @Test
  void underEncryptionItsFileHasNoRowInTheClear() throws Exception {
    LocalCipher.turnOn();
    try (Spool spool = new Spool(folder, new AtomicLong())) {
      spool.add(bytes);
      Field file = Spool.class.getDeclaredField("file");
      file.setAccessible(true);
      ByteBuffer stored = ByteBuffer.allocate(16);
      ((FileChannel) file.get(spool)).read(stored, 100);

      assertThat(stored.array()).isNotEqualTo(new byte[16]);
      anyRangeOfASpilledBlockIsReadBack();
    } finally {
      System.clearProperty(LocalCipher.PROPERTY);
    }
  }

  @Test
  void aByteThatChangedOnDiskIsNotReturned() throws Exception {
    try (Spool spool = new Spool(folder, new AtomicLong())) {
      ShuffleBlock block = spool.add(bytes);
      // The file has no name by which to open it.
      Field file = Spool.class.getDeclaredField("file");
      file.setAccessible(true);
      ((FileChannel) file.get(spool)).write(ByteBuffer.wrap(new byte[] {1}), 19_000);

      assertThatThrownBy(() -> block.read(18_999, new byte[2], 0, 2))
          .hasMessageContaining("checksum");
      assertThatThrownBy(() -> block.read(0, bytes, 0, bytes.length))
          .hasMessageContaining("checksum");
    }
  }
}
