package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LocalStorageTest extends StorageContract {
  @TempDir Path folder;

  @Override
  protected Storage connect() {
    return Storage.at(folder.resolve("new/store").toString());
  }

  /** Like squashfs, the kernel's folder of settings cannot be written and has no fsync. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderOfAReadOnlyImageNeedsNoSync() {
    try (Storage image = Storage.at("/proc/sys")) {
      assertThatCode(() -> image.sync("kernel")).doesNotThrowAnyException();
    }
  }
}
