package dev.deltaforge.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TakenPathTest {
  @Test
  void aLogThatFindsAnotherStoreAtItsPathStopsTheWholeStore(@TempDir Path folder)
      throws IOException {
    Path path = folder.resolve("store");
    Store.create(new LocalStorage(path), 2).close();
    try (Store sleeper = Store.open(new LocalStorage(path))) {
      sleeper.deploy(new byte[] {1});
      sleeper.restoreTo(new LocalStorage(folder.resolve("copy")), sleeper, copy -> {});
      Files.move(path, folder.resolve("old"));
      Files.move(folder.resolve("copy"), path);

      assertThatThrownBy(() -> sleeper.deploy(new byte[] {2}))
          .hasMessageContaining("has stopped using " + path);
      assertThat(sleeper.identityGuard().isStopped()).isTrue();
    }
    try (Store other = Store.open(new LocalStorage(path))) {
      assertThat(other.deployment().orElseThrow()).containsExactly(1);
    }
  }
}
