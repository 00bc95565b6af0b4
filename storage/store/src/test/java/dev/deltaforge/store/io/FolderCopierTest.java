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
  void theFilesOfAllUploadsAndTheEntriesOfOneEpochAreOfferedTogether(
      @TempDir Path from, @TempDir Path to) throws IOException {
    List<String> files =
        List.of(
            "uploads/a/x", "uploads/a/y", "uploads/b/x", "logs/l/0/1", "logs/l/0/2", "logs/l/1/3");
    for (String file : files) {
      Files.createDirectories(from.resolve(file).getParent());
      Files.writeString(from.resolve(file), file);
    }
    List<Integer> groups = new ArrayList<>();
    Storage target = noting(groups, new LocalStorage(to));
    FolderCopier copier =
        new FolderCopier(new LocalStorage(from), target, path -> false, Optional.empty(), true);

    assertThat(copier.update("uploads", "uploads")).isTrue();
    assertThat(copier.update("logs", "logs")).isTrue();

    assertThat(groups).containsExactly(2, 3, 2, 1);
    files.forEach(file -> assertThat(to.resolve(file)).hasContent(file));
  }

  /** Notes the size of each call to {@link Storage#each}. */
  private static Storage noting(List<Integer> groups, Storage real) {
    return Intercepted.storage(
        (proxy, method, arguments) -> {
          if (method.getName().equals("each")) {
            groups.add(((List<?>) arguments[0]).size());
          }
          return method.invoke(real, arguments);
        });
  }
}
