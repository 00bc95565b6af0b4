package dev.deltaforge.store.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.io.FolderStorageContract;
import dev.deltaforge.store.io.Storage;
import org.junit.jupiter.api.Test;

class FaultyStorageTest extends FolderStorageContract {
  private final Disk disk = new Disk(1);

  @Override
  protected Storage connect() {
    return disk.connect();
  }

  @Test
  void lossOfPowerTakesUnsyncedNamesAndBytesOnly() {
    Storage storage = disk.connect();
    storage.putIfAbsent("a/synced", new byte[100]);
    for (int i = 0; i < 20; i++) {
      storage.create("a/" + i).write(new byte[100], 0, 100);
    }

    disk.losePower();

    assertThat(disk.files()).containsEntry("a/synced", 100).hasSizeBetween(2, 20);
    assertThat(disk.files().values()).anyMatch(size -> size < 100);
    assertThatThrownBy(() -> storage.list("a")).isInstanceOf(Crash.class);
  }
}
