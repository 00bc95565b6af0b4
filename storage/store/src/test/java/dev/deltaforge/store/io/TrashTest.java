package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A folder becomes a link after clean-up has chosen what to delete in it. */
class TrashTest {
  @TempDir Path folder;
  private Path draft;
  private Path victim;

  @BeforeEach
  void makeADraftAndAFileOutside() throws IOException {
    draft = Files.createDirectories(folder.resolve("store/state/draft"));
    victim = Files.createFile(Files.createDirectories(folder.resolve("outside/a")).resolve("b"));
  }

  @Test
  void nothingBehindTheLinkIsDeleted() throws IOException {
    swap();

    new Trash(folder.resolve("store/.trash"), new Ownership(folder.resolve("store")))
        .delete(List.of(draft.resolve("a/b"), draft.resolve("a")), () -> {});

    assertThat(victim).exists();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderThatIsOpenKeepsItsOwnEntries() throws IOException {
    Files.createFile(Files.createDirectory(draft.resolve("a")).resolve("b"));

    try (OpenFolder open = OpenFolder.at(draft.resolve("a"))) {
      swap();
      open.deleteFile(Path.of("b"));
    }

    assertThat(victim).exists();
    assertThat(folder.resolve("away/a")).isEmptyDirectory();
  }

  private void swap() throws IOException {
    Files.move(draft, folder.resolve("away"));
    Files.createSymbolicLink(draft, folder.resolve("outside"));
  }
}
