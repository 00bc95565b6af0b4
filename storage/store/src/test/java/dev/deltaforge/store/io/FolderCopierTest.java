package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.faults.Intercepted;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderCopierTest {
  @Test
  void uploadsAndTheEntriesOfOneEpochAreOfferedTogether(@TempDir Path from, @TempDir Path to)
      throws IOException {
    List<String> files =
        List.of(
            "uploads/a/x", "uploads/a/y", "uploads/b/x", "logs/l/0/1", "logs/l/0/2", "logs/l/1/3");
    for (String file : files) {
      Files.createDirectories(from.resolve(file).getParent());
      Files.writeString(from.resolve(file), file);
    }
    List<Object> groups = new ArrayList<>();
    Storage source = noting(groups, new LocalStorage(from));
    FolderCopier copier =
        new FolderCopier(source, new LocalStorage(to), path -> false, Optional.empty(), true);

    assertThat(copier.update("uploads", "uploads")).isTrue();
    assertThat(copier.update("logs", "logs")).isTrue();

    assertThat(groups).containsExactly(List.of("a", "b"), List.of("1", "2"), List.of("3"));
    files.forEach(file -> assertThat(to.resolve(file)).hasContent(file));
  }

  /** Notes the names of each call to {@link Storage#each}. */
  private static Storage noting(List<Object> groups, Storage real) {
    return Intercepted.storage(
        (proxy, method, arguments) -> {
          if (method.getName().equals("each")) {
            groups.add(arguments[0]);
          }
          return method.invoke(real, arguments);
        });
  }
}
