package dev.deltaforge.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedFilesTest {
  @Test
  void aFileThatFailedItsChecksumIsOpenedAgain(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("file"), new byte[] {1});
    byte[] read = new byte[1];
    try (Storage storage = Storage.at(folder.toString());
        SharedFiles files = new SharedFiles(storage, 4);
        OpenFile open = files.open("file")) {
      open.read(0, read, 0, 1);
      Path sound = Files.write(folder.resolve("sound"), new byte[] {2});
      Files.move(sound, file, StandardCopyOption.ATOMIC_MOVE);

      assertThat(open.distrust()).isTrue();

      open.read(0, read, 0, 1);
      assertThat(read).containsExactly(2);
    }
  }
}
