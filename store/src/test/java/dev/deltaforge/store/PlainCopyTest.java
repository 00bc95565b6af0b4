package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator's own tools, and root, do to a store. */
class PlainCopyTest {
  @TempDir Path folder;

  @Test
  void aCopyThatSharesALinkedFolderChangesNothingUntilItsOriginalIsGone() throws Exception {
    Path original = folder.resolve("original");
    Path copy = folder.resolve("copy");
    Store.create(new LocalStorage(original), 1).close();
    Path input = original.resolve("input");
    Files.createSymbolicLink(input, Files.move(input, folder.resolve("large")));
    advance(open(original), "monday", 1);
    assertThat(new ProcessBuilder("cp", "-a", "" + original, "" + copy).start().waitFor()).isZero();
    advance(open(original), "tuesday", 1);

    assertThatThrownBy(() -> advance(open(copy), "trial", 1)).hasMessageContaining("cp -aL");
    assertThatThrownBy(() -> open(copy).clean(1)).hasMessageContaining("cp -aL");

    Path moved = Files.move(original, folder.resolve("moved"));
    advance(open(moved), "wednesday", 1);
    assertThat(wordsOf(open(moved), 3)).hasSize(3);
  }

  @Test
  void whatRootWritesToAnotherUsersStoreIsThatUsers() throws IOException {
    assumeTrue("root".equals(System.getProperty("user.name")), "Only root can give files away.");
    Store.create(new LocalStorage(folder), 1).close();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.toList()) {
        Files.setAttribute(path, "unix:uid", 65534);
      }
    }

    advance(open(folder), "b", 33);

    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.toList()) {
        assertThat(Files.getAttribute(path, "unix:uid")).as("%s", path).isEqualTo(65534);
      }
    }
  }

  private static Store open(Path store) {
    return Store.open(new LocalStorage(store));
  }
}
