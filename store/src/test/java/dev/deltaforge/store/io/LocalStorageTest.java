package dev.deltaforge.store.io;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class LocalStorageTest extends StorageContract {
  @TempDir Path folder;

  @Override
  protected Storage connect() {
    return Storage.at(folder.resolve("new/store").toString());
  }
}
