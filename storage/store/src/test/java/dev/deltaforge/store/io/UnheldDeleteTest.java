package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clean-up on a system where Java cannot hold a folder open. */
class UnheldDeleteTest {
  private static final List<Path> DOOMED =
      List.of(Path.of("draft"), Path.of("file"), Path.of("gone"));

  @TempDir Path folder;
  private OpenFolder unheld;

  @BeforeEach
  void makeAStoreAndItsCopy() throws IOException {
    for (String name : List.of("store", "copy")) {
      Files.createFile(Files.createDirectories(folder.resolve(name + "/draft")).resolve("rows"));
      Files.createFile(folder.resolve(name + "/file"));
    }
    unheld = new OpenFolder(folder.resolve("store"), null);
  }

  @Test
  void itLeavesNothingBehind() throws IOException {
    Trash.deleteUnheld(unheld, DOOMED, () -> {});

    assertThat(unheld.path()).isEmptyDirectory();
  }

  @Test
  void oneThatSleptAfterItsCheckDeletesNothingInTheStoreThatTookItsPath() {
    Runnable checkAndSleep =
        () -> {
          if (Files.exists(folder.resolve("old"))) {
            throw new IllegalStateException("another store");
          }
          var parent = new LocalStorage(folder);
          parent.move("store", "old");
          parent.move("copy", "store");
        };

    assertThatThrownBy(() -> Trash.deleteUnheld(unheld, DOOMED, checkAndSleep))
        .hasMessage("another store");

    assertThat(unheld.path().toFile().list()).containsExactlyInAnyOrder("draft", "file");
    assertThat(unheld.path().resolve("draft/rows")).exists();
  }
}
